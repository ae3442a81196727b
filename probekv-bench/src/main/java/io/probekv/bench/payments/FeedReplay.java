package io.probekv.bench.payments;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.IdempotentRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replays the change feed on a copy of the balances, checks that each commit is in order and whole,
 * and reports each payment to the ledger. Several threads decode batches at once; only the changes
 * to the balances are applied in order.
 */
public final class FeedReplay {
  /** The timestamp that a partition's first batch follows. */
  public static final long BEFORE_FIRST_BATCH = -1;

  // Each change of a balance has these fields.
  private static final int ACCOUNT_ID = 0;
  private static final int IS_ADD = 1;
  private static final int AMOUNT = 2;
  private static final int FIELD_COUNT = 3;

  private record DecodedCommit(String id, long timestamp, int paymentCount, long[] changes) {}

  private record DecodedBatch(List<DecodedCommit> commits, long resolvedTimestamp) {}

  /** The decoded commits of one subscription that are not applied yet. */
  private static final class Partition {
    /** The batches that overtook an earlier one, by the timestamp that they follow. */
    final Map<Long, DecodedBatch> earlyBatches = new HashMap<>();

    final ArrayDeque<DecodedCommit> commits = new ArrayDeque<>();
    long resolvedTimestamp = BEFORE_FIRST_BATCH;
  }

  private final Accounts accounts;
  private final Ledger ledger;
  private final long[] balances;
  private final long startTimestamp;
  private final List<Partition> partitions;

  /** {@code initialBalances} has every account's balance at {@code startTimestamp}. */
  public FeedReplay(
      Accounts accounts,
      Ledger ledger,
      long[] initialBalances,
      long startTimestamp,
      int partitionCount) {
    this.accounts = accounts;
    this.ledger = ledger;
    this.startTimestamp = startTimestamp;
    balances = initialBalances.clone();
    partitions = Stream.generate(Partition::new).limit(partitionCount).toList();
  }

  /** Takes a partition's commits after {@code afterTimestamp}. Any thread may call it. */
  public void addBatch(
      int partitionIndex, long afterTimestamp, List<FeedCommit> commits, long resolvedTimestamp) {
    List<DecodedCommit> decoded = new ArrayList<>(commits.size());
    long minTimestamp = afterTimestamp + 1;
    for (FeedCommit commit : commits) {
      if (commit.timestamp() < minTimestamp || commit.timestamp() > resolvedTimestamp) {
        recordViolation(
            commit.id(),
            commit.timestamp(),
            "is outside the timestamps " + minTimestamp + " to " + resolvedTimestamp);
      }
      minTimestamp = Math.max(minTimestamp, commit.timestamp());
      if (commit.timestamp() > startTimestamp) {
        decoded.add(decodeCommit(commit));
      }
    }
    if (resolvedTimestamp > afterTimestamp) {
      mergeBatch(
          partitions.get(partitionIndex),
          afterTimestamp,
          new DecodedBatch(decoded, resolvedTimestamp));
    }
  }

  private synchronized void mergeBatch(Partition source, long afterTimestamp, DecodedBatch added) {
    source.earlyBatches.put(afterTimestamp, added);
    for (DecodedBatch batch;
        (batch = source.earlyBatches.remove(source.resolvedTimestamp)) != null; ) {
      source.commits.addAll(batch.commits());
      source.resolvedTimestamp = batch.resolvedTimestamp();
    }
    long timestamp =
        partitions.stream().mapToLong(partition -> partition.resolvedTimestamp).min().orElseThrow();
    List<DecodedCommit> commits = new ArrayList<>();
    for (Partition partition : partitions) {
      while (!partition.commits.isEmpty() && partition.commits.element().timestamp() <= timestamp) {
        commits.add(partition.commits.remove());
      }
    }
    commits.sort(Comparator.comparingLong(DecodedCommit::timestamp));
    commits.forEach(this::applyCommit);
  }

  /** Records a violation for each account whose replayed balance is not {@code expected}. */
  public synchronized void checkBalances(long[] expected) {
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

  private DecodedCommit decodeCommit(FeedCommit commit) {
    LongArrayList changes = new LongArrayList(FIELD_COUNT * commit.writes().size());
    int paymentCount = 0;
    for (Write write : commit.writes()) {
      int accountId = accounts.parseBalanceKey(write.key());
      if (accountId != Accounts.NO_MATCH) {
        changes.add(accountId);
        changes.add(write instanceof Write.Add ? 1 : 0);
        changes.add(
            write instanceof Write.Add add
                ? add.delta()
                : Dataset.parseBalance(write instanceof Write.Put put ? put.value() : null));
      } else if (write instanceof Write.Put put && applyRecord(commit, put)) {
        paymentCount++;
      }
    }
    return new DecodedCommit(commit.id(), commit.timestamp(), paymentCount, changes.toLongArray());
  }

  private void applyCommit(DecodedCommit commit) {
    long[] changes = commit.changes();
    long deltaSum = 0;
    for (int i = 0; i < changes.length; i += FIELD_COUNT) {
      int accountId = (int) changes[i + ACCOUNT_ID];
      long delta = changes[i + AMOUNT] - (changes[i + IS_ADD] != 0 ? 0 : balances[accountId]);
      balances[accountId] += delta;
      deltaSum += delta;
    }
    int balanceCount = changes.length / FIELD_COUNT;
    int paymentCount = commit.paymentCount();
    if (deltaSum != 0 || paymentCount != Math.min(1, balanceCount)) {
      recordViolation(
          commit.id(),
          commit.timestamp(),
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
      recordViolation(commit.id(), commit.timestamp(), "stores " + put.key() + " without a TTL");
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

  private void recordViolation(String commitId, long timestamp, String description) {
    ledger.recordViolation(
        "the feed's commit " + commitId + " at " + timestamp + " " + description);
  }
}
