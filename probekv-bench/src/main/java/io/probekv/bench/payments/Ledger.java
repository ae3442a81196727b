package io.probekv.bench.payments;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.BoundedTasks;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.protocol.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** What one process was told about its payments, kept independently of the target. Thread-safe. */
public final class Ledger {
  private static final int RECORD_SAMPLE_SIZE = 50_000;
  private static final int MAX_UNKNOWN_PAYMENTS = 2_000_000;
  private static final int MAX_VIOLATION_EXAMPLES = 10;
  private static final int RESOLVE_CONCURRENCY = 32;
  private static final Target.Options AUDIT_OPTIONS =
      new Target.Options("audit", 0, false, failure -> {});
  private final AtomicLongArray deltas;
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong violationCount = new AtomicLong();
  private final AtomicReferenceArray<RecordId> recordSample =
      new AtomicReferenceArray<>(RECORD_SAMPLE_SIZE);
  private final Queue<Payment> unknownPayments = new LinkedBlockingQueue<>(MAX_UNKNOWN_PAYMENTS);
  private final Queue<String> violationExamples = new LinkedBlockingQueue<>(MAX_VIOLATION_EXAMPLES);

  public Ledger(Accounts accounts) {
    deltas = new AtomicLongArray(accounts.countAccounts());
  }

  void recordCommit(Payment payment, long amount) {
    for (int i = 0; i < payment.entryCount; i++) {
      deltas.addAndGet(payment.getAccountId(i), payment.getDelta(i, amount));
    }
    // Reservoir sampling.
    long count = commitCount.incrementAndGet();
    long index =
        count <= RECORD_SAMPLE_SIZE ? count - 1 : ThreadLocalRandom.current().nextLong(count);
    if (index < RECORD_SAMPLE_SIZE) {
      recordSample.set((int) index, payment.recordId);
    }
  }

  void recordUnknownOutcome(Payment payment) {
    if (!unknownPayments.offer(payment)) {
      recordViolation(
          "more than "
              + MAX_UNKNOWN_PAYMENTS
              + " outcomes are unknown, so the audit is incomplete");
    }
  }

  /** Makes the audit fail with {@code description}. */
  public void recordViolation(String description) {
    violationCount.incrementAndGet();
    violationExamples.offer(description);
  }

  /** Decides each payment whose outcome is still unknown, and returns their count. */
  public int resolveUnknownOutcomes(Target target) {
    int count = unknownPayments.size();
    BoundedTasks tasks = new BoundedTasks(RESOLVE_CONCURRENCY);
    for (Payment payment : unknownPayments) {
      tasks.submitTask(
          () ->
              payment.isOneShot
                  ? resolveByResend(target, payment)
                  : resolveByRecord(target, payment));
    }
    tasks.awaitTasks();
    unknownPayments.clear();
    return count;
  }

  /** Once a committed transaction has locked the record, no earlier attempt can commit any more. */
  private CompletableFuture<?> resolveByRecord(Target target, Payment payment) {
    return Retries.retryIdempotent(
            () ->
                target.runTransaction(
                    AUDIT_OPTIONS,
                    transaction ->
                        transaction.lockBalanceAndRecord(
                            payment.recordId.payerId(), payment.recordId)))
        .thenAccept(
            read -> {
              byte[] recordValue = read.recordValue();
              if (recordValue != null) {
                recordCommit(payment, RecordId.decodeAmount(recordValue));
              }
            });
  }

  /** A resend gets the stored outcome, or else decides it now. */
  private CompletableFuture<?> resolveByResend(Target target, Payment payment) {
    return TargetErrors.handleFailure(
        Retries.retryIdempotent(() -> payment.executeOneShot(target, AUDIT_OPTIONS))
            .thenRun(() -> recordCommit(payment, payment.amount)),
        code -> {
          if (code != ErrorCode.CONDITION_FAILED) {
            recordViolation("the resend of " + payment.recordId + " failed with " + code);
          }
        });
  }

  /** Returns the net change of each account from {@code firstId} to {@code endId} (exclusive). */
  public long[] getDeltas(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToLong(deltas::get).toArray();
  }

  /** Returns a uniform sample of the records of committed payments. */
  public List<RecordId> getRecordSample() {
    return IntStream.range(0, RECORD_SAMPLE_SIZE)
        .mapToObj(recordSample::get)
        .filter(Objects::nonNull)
        .toList();
  }

  public long getCommitCount() {
    return commitCount.get();
  }

  public long getViolationCount() {
    return violationCount.get();
  }

  public List<String> getViolationExamples() {
    return List.copyOf(violationExamples);
  }
}
