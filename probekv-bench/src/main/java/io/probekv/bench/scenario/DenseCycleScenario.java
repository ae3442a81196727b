package io.probekv.bench.scenario;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Constructs one graph of overlapping wait cycles per arrival: a ring in which each member also
 * waits for random other members. Each edge has a key of its own, so no grant forms a new cycle,
 * and the last victim ends the last cycle.
 */
public record DenseCycleScenario(ProbeKvClient client, Ledger ledger, int memberCount)
    implements ArrivalHandler {
  private static final int EDGES_PER_MEMBER = 3;

  /** The survivors are granted one after another, which takes long on slow links. */
  private static final TransactionOptions MEMBER =
      TransactionOptions.DEFAULT
          .withLabel("dense_cycles member")
          .withLockTimeout(Duration.ofSeconds(30));

  private record Member(
      AsyncTransaction transaction, List<Key> heldKeys, List<Key> requestedKeys) {}

  @Override
  public CompletableFuture<?> handleArrival(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    List<Member> members = createMembers(random);
    CompletableFuture<?> run =
        runForAll(members, member -> member.transaction().getAllForUpdate(member.heldKeys()))
            .thenCompose(unused -> closeCycles(members))
            .thenAccept(
                elapsedNanosByError -> recordOutcome(elapsedNanosByError, arrivalNanos, recorder));
    return TargetErrors.handleFailure(
            run, code -> recorder.countEvent("dense_cycles.setup_failed", arrivalNanos))
        .whenComplete((result, error) -> members.forEach(member -> member.transaction().close()));
  }

  private List<Member> createMembers(RandomGenerator random) {
    String keyPrefix = "dense:" + Long.toHexString(random.nextLong()) + ":";
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < memberCount; i++) {
      members.add(
          new Member(client.beginAsyncTransaction(MEMBER), new ArrayList<>(), new ArrayList<>()));
    }
    for (int waiterIndex = 0; waiterIndex < memberCount; waiterIndex++) {
      for (int edgeIndex = 0; edgeIndex < EDGES_PER_MEMBER; edgeIndex++) {
        int distance = edgeIndex == 0 ? 1 : random.nextInt(1, memberCount);
        Key key = Namespace.BENCH.createKey(keyPrefix + waiterIndex + ":" + edgeIndex);
        members.get(waiterIndex).requestedKeys().add(key);
        members.get((waiterIndex + distance) % memberCount).heldKeys().add(key);
      }
    }
    return members;
  }

  /**
   * Sends all waiting requests at once. Returns, for each error code, the time until its last
   * occurrence.
   */
  private static CompletableFuture<Map<ErrorCode, Long>> closeCycles(List<Member> members) {
    Map<ErrorCode, Long> elapsedNanosByError = new ConcurrentHashMap<>();
    long startNanos = System.nanoTime();
    return runForAll(
            members,
            member ->
                TargetErrors.handleFailure(
                        member.transaction().getAllForUpdate(member.requestedKeys()),
                        code ->
                            elapsedNanosByError.merge(
                                code, System.nanoTime() - startNanos, Math::max))
                    .thenRun(member.transaction()::close))
        .thenApply(unused -> elapsedNanosByError);
  }

  private void recordOutcome(
      Map<ErrorCode, Long> elapsedNanosByError, long arrivalNanos, RunRecorder recorder) {
    Long breakNanos = elapsedNanosByError.remove(ErrorCode.DEADLOCK);
    boolean hasTimedOut = elapsedNanosByError.remove(ErrorCode.LOCK_TIMEOUT) != null;
    String counter;
    if (!elapsedNanosByError.isEmpty() || (breakNanos == null && !hasTimedOut)) {
      counter = "broken_by_lost_lock";
    } else if (breakNanos == null || hasTimedOut) {
      counter = "timed_out";
      ledger.recordViolation("dense cycles of " + memberCount + " members ended in a lock timeout");
    } else {
      counter = CycleScenario.getBreakCounter(breakNanos);
      recorder.recordDuration("dense_cycles_break", arrivalNanos, breakNanos);
    }
    recorder.countEvent("dense_cycles." + counter, arrivalNanos);
  }

  private static CompletableFuture<?> runForAll(
      List<Member> members, Function<Member, CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        members.stream().map(action).toArray(CompletableFuture<?>[]::new));
  }
}
