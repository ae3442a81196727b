package io.probekv.bench.payments;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.IdempotentRequest;
import java.util.List;

/**
 * Replays the change feed on a copy of the balances, checks that each commit is in order and whole,
 * and reports each payment to the ledger. One thread at a time may use it.
 */
public final class FeedReplay {
  private final Accounts accounts;
  private final Ledger ledger;
  private final long[] balances;
  private final long startTimestamp;
  private long minTimestamp;

  /** {@code initialBalances} has every account's balance at {@code startTimestamp}. */
  public FeedReplay(Accounts accounts, Ledger ledger, long[] initialBalances, long startTimestamp) {
    this.accounts = accounts;
    this.ledger = ledger;
    this.startTimestamp = startTimestamp;
    balances = initialBalances.clone();
  }

  public void applyBatch(List<FeedCommit> commits, long resolvedTimestamp) {
    for (FeedCommit commit : commits) {
      if (commit.timestamp() < minTimestamp || commit.timestamp() > resolvedTimestamp) {
        recordViolation(
            commit, "is outside the timestamps " + minTimestamp + " to " + resolvedTimestamp);
      }
      minTimestamp = Math.max(minTimestamp, commit.timestamp());
      if (commit.timestamp() > startTimestamp) {
        applyCommit(commit);
      }
    }
    minTimestamp = Math.max(minTimestamp, resolvedTimestamp + 1);
  }

  /** Records a violation for each account whose replayed balance is not {@code expected}. */
  public void checkBalances(long[] expected) {
    for (int accountId = 0; accountId < balances.length; accountId++) {
      if (balances[accountId] != expected[accountId]) {
        ledger.recordViolation(
            "the feed's replay of "
                + accounts.getBalanceKey(accountId)
                + " is "
                + balances[accountId]
                + ", expected "
                + expected[accountId]);
      }
    }
  }

  private void applyCommit(FeedCommit commit) {
    long deltaSum = 0;
    int balanceCount = 0;
    int paymentCount = 0;
    for (Write write : commit.writes()) {
      int accountId = accounts.parseBalanceKey(write.key());
      if (accountId != Accounts.NO_MATCH) {
        long balance = computeBalance(write, balances[accountId]);
        deltaSum += balance - balances[accountId];
        balances[accountId] = balance;
        balanceCount++;
      } else if (write instanceof Write.Put put && applyRecord(commit, put)) {
        paymentCount++;
      }
    }
    if (deltaSum != 0 || paymentCount != Math.min(1, balanceCount)) {
      recordViolation(
          commit,
          "is not one whole payment: it has "
              + paymentCount
              + " records, and changes "
              + balanceCount
              + " balances by a total of "
              + deltaSum);
    }
  }

  /** Returns whether {@code put} stores the record of a payment that was not declined. */
  private boolean applyRecord(FeedCommit commit, Write.Put put) {
    long number = Accounts.parseRecordNumber(put.key());
    if (number == Accounts.NO_MATCH) {
      return false;
    }
    if (put.ttlMs() == 0) {
      recordViolation(commit, "stores " + put.key() + " without a TTL");
    }
    IdempotencyRecord record =
        IdempotentRequest.ofTransaction(put.key(), RecordId.encodeDigest(number))
            .decodeRecord(put.value(), put.kind());
    long amount =
        record.type() == IdempotencyRecord.ResultType.BYTES
            ? RecordId.decodeAmount(record.payload())
            : PaymentAttempt.DECLINED;
    if (amount != PaymentAttempt.DECLINED) {
      ledger.recordFeedPayment(number, amount);
    }
    return amount != PaymentAttempt.DECLINED;
  }

  private static long computeBalance(Write write, long previousBalance) {
    if (write instanceof Write.Add add) {
      return previousBalance + add.delta();
    }
    return Dataset.parseBalance(write instanceof Write.Put put ? put.value() : null);
  }

  private void recordViolation(FeedCommit commit, String description) {
    ledger.recordViolation(
        "the feed's commit " + commit.id() + " at " + commit.timestamp() + " " + description);
  }
}
