package io.probekv.bench.payments;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.BoundedTasks;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.protocol.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** What one process was told about its payments, kept independently of the target. Thread-safe. */
public final class Ledger {
  private static final int RECORD_SAMPLE_SIZE = 50_000;
  private static final int MAX_UNKNOWN_PAYMENTS = 2_000_000;
  private static final int MAX_VIOLATION_EXAMPLES = 10;
  private static final int RESOLVE_CONCURRENCY = 32;
  private static final Target.Options AUDIT_OPTIONS =
      new Target.Options("audit", 0, false, Target.Options.NO_ACCOUNT, failure -> {});
  private final AtomicLongArray deltas;
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong violationCount = new AtomicLong();
  private final AtomicReferenceArray<Payment> recordSample =
      new AtomicReferenceArray<>(RECORD_SAMPLE_SIZE);
  private final Queue<Payment> unknownPayments = new LinkedBlockingQueue<>(MAX_UNKNOWN_PAYMENTS);
  private final Queue<String> violationExamples = new LinkedBlockingQueue<>(MAX_VIOLATION_EXAMPLES);

  /** By record number: the idempotent payments that are running or have an unknown outcome. */
  private final Map<Long, Payment> undecidedPayments = new ConcurrentHashMap<>();

  /** The sum of the hashes of the ledger's idempotent payments, less that of the feed's. */
  private final LongAdder hashDifference = new LongAdder();

  private final LongAdder feedPaymentCount = new LongAdder();

  public Ledger(Accounts accounts) {
    deltas = new AtomicLongArray(accounts.countAccounts());
  }

  void recordCommit(Payment payment, long amount) {
    for (int i = 0; i < payment.entryCount; i++) {
      deltas.addAndGet(payment.getAccountId(i), payment.getDelta(i, amount));
    }
    long index = commitCount.getAndIncrement();
    if (payment.api == PaymentApi.IDEMPOTENT) {
      hashDifference.add(hashPayment(payment.recordId.number(), amount));
      // Only the latest records still exist at the audit.
      index %= RECORD_SAMPLE_SIZE;
    } else if (index >= RECORD_SAMPLE_SIZE) {
      // Reservoir sampling.
      index = ThreadLocalRandom.current().nextLong(index + 1);
    }
    if (index < RECORD_SAMPLE_SIZE) {
      recordSample.set((int) index, payment);
    }
  }

  void recordIdempotentStart(Payment payment) {
    payment.startNanos = System.nanoTime();
    undecidedPayments.put(payment.recordId.number(), payment);
  }

  void recordKnownOutcome(Payment payment) {
    if (payment.api == PaymentApi.IDEMPOTENT) {
      undecidedPayments.remove(payment.recordId.number());
    }
  }

  void recordFeedPayment(long recordNumber, long amount) {
    feedPaymentCount.increment();
    hashDifference.add(-hashPayment(recordNumber, amount));
    Payment payment = undecidedPayments.get(recordNumber);
    if (payment != null) {
      payment.feedAmount = amount;
    }
  }

  void recordUnknownOutcome(Payment payment) {
    if (!unknownPayments.offer(payment)) {
      undecidedPayments.remove(payment.recordId.number());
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

  /**
   * Decides each payment whose outcome is still unknown, and returns their count. The record of an
   * idempotent payment may have expired, so that is only fenced, for {@link #reconcileWithFeed}.
   */
  public int resolveUnknownOutcomes(Target target) {
    int count = unknownPayments.size();
    BoundedTasks tasks = new BoundedTasks(RESOLVE_CONCURRENCY);
    for (Payment payment : unknownPayments) {
      tasks.submitTask(
          () ->
              payment.api == PaymentApi.ONE_SHOT
                  ? resolveByResend(target, payment)
                  : resolveByRecord(target, payment));
    }
    tasks.awaitTasks();
    unknownPayments.clear();
    return count;
  }

  /**
   * Takes the unknown outcomes of idempotent payments from the feed, and checks that it delivered
   * exactly the committed payments. Call once the feed has passed {@link #resolveUnknownOutcomes}.
   */
  public void reconcileWithFeed() {
    for (Payment payment : undecidedPayments.values()) {
      if (payment.feedAmount != PaymentAttempt.DECLINED) {
        recordCommit(payment, payment.feedAmount);
      }
    }
    undecidedPayments.clear();
    if (feedPaymentCount.sum() != getCommitCount() || hashDifference.sum() != 0) {
      recordViolation(
          "the feed's "
              + feedPaymentCount.sum()
              + " payments are not the "
              + getCommitCount()
              + " that were committed");
    }
  }

  private static long hashPayment(long recordNumber, long amount) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(recordNumber) + amount);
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
              if (recordValue != null && payment.api == PaymentApi.TRANSACTION) {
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

  /**
   * Returns a sample of the records of committed payments, without those that may expire before the
   * {@link System#nanoTime()} {@code deadlineNanos}.
   */
  public List<RecordId> getRecordSample(long deadlineNanos) {
    return IntStream.range(0, RECORD_SAMPLE_SIZE)
        .mapToObj(recordSample::get)
        .filter(Objects::nonNull)
        .filter(
            payment ->
                payment.api != PaymentApi.IDEMPOTENT
                    || deadlineNanos - payment.startNanos < RecordId.IDEMPOTENT_TTL.toNanos())
        .map(payment -> payment.recordId)
        .toList();
  }

  public long getCommitCount() {
    return commitCount.get();
  }

  public long getFeedPaymentCount() {
    return feedPaymentCount.sum();
  }

  public long getViolationCount() {
    return violationCount.get();
  }

  public List<String> getViolationExamples() {
    return List.copyOf(violationExamples);
  }
}
