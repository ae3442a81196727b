import io.probekv.client.*;
import io.probekv.protocol.*;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Runs each actor's commits in turn, and repeats each until its outcome is known. */
final class Writers {
  private static final int INTERVAL_MS = Integer.getInteger("intervalMs", 0);

  /** The attempts whose error code means that they have not committed. */
  final Set<Long> failedAttemptIds = ConcurrentHashMap.newKeySet();

  final AtomicInteger runningCount = new AtomicInteger();
  volatile ProbeKvClient client;
  volatile boolean isStopping;
  private final AtomicLong lastAttemptId = new AtomicLong();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  void startActor(Actor actor) {
    runningCount.incrementAndGet();
    scheduleTask(() -> startCommit(actor), 1000);
  }

  private void scheduleTask(Runnable task, int meanDelayMs) {
    timer.schedule(task, ThreadLocalRandom.current().nextInt(2 * meanDelayMs), TimeUnit.MILLISECONDS);
  }

  private void startCommit(Actor actor) {
    if (isStopping) {
      runningCount.decrementAndGet();
      return;
    }
    actor.startedVersion = actor.acknowledgedVersion + 1;
    sendAttempt(actor, Instant.now().plusSeconds(400), false);
  }

  private void sendAttempt(Actor actor, Instant expiry, boolean mayHaveCommitted) {
    int version = actor.startedVersion;
    boolean isIdempotent = actor.index % 4 != 3;
    long attemptId = isIdempotent ? 0 : lastAttemptId.incrementAndGet();
    TransactionOptions options = TransactionOptions.DEFAULT.withBoundedConcurrency(true)
        .withTimeout(Duration.ofMillis(ThreadLocalRandom.current().nextInt(100) == 0 ? 20 : 8000))
        .withCommitListener(timestamp -> {
          if (!mayHaveCommitted && !actor.recordTimestamp(version, timestamp)) {
            Report.addViolation("COMMIT_TIMESTAMP", actor.mirrorKey + " version " + version + " at " + timestamp);
          }
        });
    String recordKey = "r:{a" + actor.index + "}:" + version;
    CompletableFuture<?> result;
    if (!actor.usesLockingReads()) {
      result = client.executeAsync(recordKey, options.withRecordExpiry(expiry), createOperations(actor, version));
    } else if (isIdempotent) {
      result = client.runIdempotentAsync(recordKey, options.withRecordExpiry(expiry), txn -> incrementWithLocks(txn, actor, version, 0));
    } else {
      result = client.runTransactionAsync(options, txn -> incrementWithLocks(txn, actor, version, attemptId));
    }
    result.whenComplete((readVersion, error) -> {
      if (error == null) {
        boolean isRepeat = !isIdempotent && mayHaveCommitted && readVersion.equals((long) version);
        if (readVersion != null && !readVersion.equals(version - 1L) && !isRepeat) {
          Report.addViolation("LOCKING_READ", actor.sequenceKey + " was " + readVersion + " before version " + version);
        }
        finishCommit(actor, version);
        return;
      }
      ProbeKvException failure = Report.countError("commit", error);
      boolean isUnknown = failure == null || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
      if (!isUnknown && isIdempotent) {
        Report.addViolation("IDEMPOTENT_ERROR", recordKey + ": " + failure.getMessage());
      } else if (!isUnknown) {
        failedAttemptIds.add(attemptId);
      }
      scheduleTask(() -> sendAttempt(actor, expiry, mayHaveCommitted || isUnknown), 150);
    });
  }

  private void finishCommit(Actor actor, int version) {
    actor.acknowledgedVersion = version;
    Report.addCount("commits", 1);
    if (INTERVAL_MS == 0) {
      startCommit(actor);
    } else {
      scheduleTask(() -> startCommit(actor), INTERVAL_MS);
    }
  }

  private static Operations createOperations(Actor actor, int version) {
    Operations operations = new Operations().add(actor.sequenceKey, 1);
    for (Write write : actor.createWrites(version, 0)) {
      if (write instanceof Write.Put put && put.ttlMs() > 0) {
        operations.put(put.key(), put.value(), Duration.ofMillis(put.ttlMs()));
      } else if (write instanceof Write.Put put) {
        operations.put(put.key(), put.value());
      } else if (write instanceof Write.Add add && add.delta() < 0) {
        operations.add(add.key(), add.delta(), add.floor());
      } else if (write instanceof Write.Add add) {
        operations.add(add.key(), add.delta());
      } else {
        operations.delete(write.key());
      }
    }
    return operations;
  }

  /** Returns the version that it has read. Without an idempotency key, it writes only if that is the previous one. */
  private static CompletableFuture<Long> incrementWithLocks(AsyncTransaction txn, Actor actor, int version, long attemptId) {
    return txn.getLongForUpdate(actor.sequenceKey).thenCompose(readVersion -> {
      CompletableFuture<?> step = CompletableFuture.completedFuture(null);
      if (attemptId == 0 || readVersion == version - 1) {
        for (int wallet : actor.listWallets()) {
          Key key = Actor.getSharedKey("wallet", wallet);
          step = step.thenCompose(unused -> txn.getLongForUpdate(key)).thenAccept(value -> txn.putLong(key, value + 1));
        }
        step = step.thenRun(() -> {
          txn.putLong(actor.sequenceKey, readVersion + 1);
          actor.createWrites(version, attemptId).forEach(txn::write);
        });
      }
      return step.thenApply(unused -> readVersion);
    });
  }
}
