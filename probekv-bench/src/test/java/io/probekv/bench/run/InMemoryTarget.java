package io.probekv.bench.run;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.KeyWriter;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.bench.driver.TargetWriter;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A serial store that injects a fault into every hundredth writing commit. */
final class InMemoryTarget implements Target, Dataset {
  enum Fault {
    NONE,
    LOSE_COMMIT,
    LOSE_RECORD,
    APPLY_ADDS_TWICE,
    COMMIT_BUT_REPORT_ABORT,
    COMMIT_BUT_REPORT_UNKNOWN,
    ABORT_BUT_REPORT_UNKNOWN,
    IGNORE_EVERY_FLOOR,
    APPLY_RESENDS_AGAIN
  }

  private final Accounts accounts;
  private final Fault fault;
  private final boolean retries;
  private final long[] balances;
  private final Map<RecordId, byte[]> records = new HashMap<>();
  private final Set<RecordId> declinedIds = new HashSet<>();
  private final Set<RecordId> expiredIds = new HashSet<>();
  private final InMemoryFeed feed;
  private int commitCount;

  InMemoryTarget(Accounts accounts, Fault fault, boolean retries) {
    this(accounts, fault, retries, InMemoryFeed.Fault.NONE);
  }

  InMemoryTarget(Accounts accounts, Fault fault, boolean retries, InMemoryFeed.Fault feedFault) {
    feed = new InMemoryFeed(feedFault);
    this.accounts = accounts;
    this.fault = fault;
    this.retries = retries;
    balances = new long[accounts.countAccounts()];
  }

  /** Returns the feed of the commits of {@link #runIdempotent}. */
  InMemoryFeed getFeed() {
    return feed;
  }

  /** Hides the present records from transactions. */
  synchronized void expireRecords() {
    expiredIds.addAll(records.keySet());
  }

  synchronized int getRecordCount() {
    return records.size();
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return retries ? Retries.retryTransaction(options, () -> runAttempt(body)) : runAttempt(body);
  }

  @Override
  public CompletableFuture<?> executeWrites(
      Options options, RecordId recordId, byte[] recordValue, Consumer<TargetWriter> body) {
    return runTransaction(
        options,
        transaction -> {
          if (declinedIds.contains(recordId)) {
            return CompletableFuture.failedFuture(
                new ProbeKvException(ErrorCode.CONDITION_FAILED, "floor"));
          }
          if (!records.containsKey(recordId) || fault == Fault.APPLY_RESENDS_AGAIN) {
            body.accept(transaction);
            transaction.insertRecord(recordId, recordValue);
          }
          return CompletableFuture.completedFuture(true);
        });
  }

  @Override
  public CompletableFuture<byte[]> runIdempotent(
      Options options,
      RecordId recordId,
      boolean locksPayer,
      Function<TargetTransaction, CompletableFuture<byte[]>> body) {
    return runTransaction(
        options,
        transaction ->
            records.containsKey(recordId) && fault != Fault.APPLY_RESENDS_AGAIN
                ? CompletableFuture.completedFuture(records.get(recordId))
                : body.apply(transaction)
                    .thenApply(value -> ((Attempt) transaction).storeResult(recordId, value)));
  }

  private synchronized <T> CompletableFuture<T> runAttempt(
      Function<TargetTransaction, CompletableFuture<T>> body) {
    Attempt attempt = new Attempt();
    return body.apply(attempt)
        .thenApply(
            result -> {
              attempt.commitWrites();
              return result;
            });
  }

  @Override
  public synchronized CompletableFuture<Long> readBalance(int accountId) {
    return CompletableFuture.completedFuture(balances[accountId]);
  }

  @Override
  public synchronized void loadAccounts(int firstId, int endId, LongConsumer progress) {
    Arrays.setAll(balances, id -> accounts.getKind(id).getInitialBalance());
  }

  @Override
  public void loadOldRecords(
      int firstId, int endId, int recordsPerCustomer, LongConsumer progress) {
    throw new UnsupportedOperationException();
  }

  @Override
  public synchronized long[] readBalances(int firstId, int endId) {
    return Arrays.copyOfRange(balances, firstId, endId);
  }

  @Override
  public synchronized int countRecords(List<RecordId> recordIds) {
    return (int) recordIds.stream().filter(records::containsKey).count();
  }

  @Override
  public void close() {}

  private final class Attempt implements TargetTransaction {
    private final Map<Integer, Long> puts = new HashMap<>();
    private final Map<Integer, Long> adds = new HashMap<>();
    private final Map<RecordId, byte[]> inserts = new HashMap<>();
    private final List<Write> feedWrites = new ArrayList<>();
    private boolean crossesFloor;

    byte[] storeResult(RecordId recordId, byte[] value) {
      inserts.put(recordId, value);
      KeyWriter writer = new KeyWriter(accounts, feedWrites::add);
      puts.forEach(writer::putBalance);
      adds.forEach((id, delta) -> writer.addToBalance(id, delta, Write.NO_FLOOR));
      feedWrites.add(
          new IdempotencyRecord(
                  RecordId.encodeDigest(recordId.number()),
                  IdempotencyRecord.ResultType.BYTES,
                  value)
              .toWrite(accounts.getRecordKey(recordId), RecordId.IDEMPOTENT_TTL.toMillis()));
      return value;
    }

    @Override
    public CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
      return CompletableFuture.completedFuture(
          new FirstRead(
              balances[accountId], expiredIds.contains(recordId) ? null : records.get(recordId)));
    }

    @Override
    public CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
      return CompletableFuture.completedFuture(new FirstRead(0, records.get(recordId)));
    }

    @Override
    public CompletableFuture<Long> lockBalance(int accountId) {
      return readBalance(accountId);
    }

    @Override
    public void putBalance(int accountId, long balance) {
      puts.put(accountId, balance);
    }

    @Override
    public void addToBalance(int accountId, long delta, long floor) {
      adds.put(accountId, delta);
      crossesFloor |= balances[accountId] + delta < floor;
    }

    @Override
    public void insertRecord(RecordId recordId, byte[] value) {
      inserts.put(recordId, value);
    }

    void commitWrites() {
      if (crossesFloor && fault != Fault.IGNORE_EVERY_FLOOR) {
        declinedIds.addAll(inserts.keySet());
        throw new ProbeKvException(ErrorCode.CONDITION_FAILED, "floor");
      }
      Fault active = !inserts.isEmpty() && ++commitCount % 100 == 0 ? fault : Fault.NONE;
      if (active != Fault.LOSE_COMMIT && active != Fault.ABORT_BUT_REPORT_UNKNOWN) {
        puts.forEach((id, balance) -> balances[id] = balance);
        adds.forEach(
            (id, delta) -> balances[id] += active == Fault.APPLY_ADDS_TWICE ? 2 * delta : delta);
        records.putAll(active == Fault.LOSE_RECORD ? Map.of() : inserts);
        if (!feedWrites.isEmpty()) {
          feed.appendCommit(feedWrites);
        }
      }
      switch (active) {
        case COMMIT_BUT_REPORT_ABORT ->
            throw new ProbeKvException(ErrorCode.UNAVAILABLE, "injected");
        case COMMIT_BUT_REPORT_UNKNOWN, ABORT_BUT_REPORT_UNKNOWN, APPLY_RESENDS_AGAIN ->
            throw new ProbeKvException(ErrorCode.OUTCOME_UNKNOWN, "injected");
        default -> {}
      }
    }
  }
}
