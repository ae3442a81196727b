package io.probekv.sim.explore;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.explore.Component.Delivery;
import io.probekv.sim.explore.ExplorationBounds.FaultKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Visits every reachable state of one scenario, under every order of message delivery. It checks
 * that each reported cycle was whole when a nomination reached its victim, that no execution loops
 * without the timers, and that the timers finish every transaction once no message is in flight.
 */
final class Explorer {
  private static final int MAX_TIMER_ROUNDS = 2000 / Component.TIMER_PERIOD_MS;
  private static final int MAX_STEP_COUNT = 1000;

  private record Witness(int victimIndex, long edgeBits) {}

  private record Step(@Nullable FaultKind fault, int deliveryId) {}

  private final Scenario scenario;
  private final ExplorationBounds bounds;
  private final TransitionCache cache;
  private final List<Step> localFaults = new ArrayList<>();
  private final Set<int[]> visitedStates = new ObjectOpenCustomHashSet<>(IntArrays.HASH_STRATEGY);
  private final Set<int[]> statesOnPath = new ObjectOpenCustomHashSet<>(IntArrays.HASH_STRATEGY);
  private final ArrayDeque<Step> path = new ArrayDeque<>();
  private final List<Witness> witnesses = new ArrayList<>();
  private long abortCount;
  private long blockedStateCount;
  private int maxTimerRoundCount;

  Explorer(Scenario scenario, ExplorationBounds bounds) {
    this.scenario = scenario;
    this.bounds = bounds;
    cache = new TransitionCache(scenario);
    int transactionCount = scenario.programs().size();
    for (int index = 0; index < scenario.getComponentCount(); index++) {
      addLocalFault(FaultKind.TIMER, index, Input.Signal.TIMER);
    }
    for (int index = 0; index < transactionCount; index++) {
      addLocalFault(FaultKind.ROLLBACK, index, Input.Signal.ROLLBACK);
      for (int shardIndex = transactionCount;
          shardIndex < scenario.getComponentCount();
          shardIndex++) {
        addLocalFault(FaultKind.LOCK_TIMEOUT, shardIndex, new Input.LockTimeout(index));
      }
    }
  }

  /** Throws an {@link AssertionError} with the steps that lead to the first violation. */
  ExplorationResult exploreStates() {
    GlobalState initial =
        new GlobalState(
            IntStream.range(0, scenario.getComponentCount())
                .map(cache::getInitialStateId)
                .toArray(),
            new IntArrayList(),
            new IntArrayList(),
            bounds.faultCount());
    signalComponents(initial, Input.Signal.START);
    visitState(initial);
    return new ExplorationResult(
        1,
        isTruncated() ? 1 : 0,
        visitedStates.size(),
        abortCount,
        blockedStateCount,
        maxTimerRoundCount);
  }

  private boolean isTruncated() {
    return visitedStates.size() >= bounds.maxStateCount();
  }

  private void addLocalFault(FaultKind kind, int componentIndex, Input input) {
    if (bounds.faults().contains(kind)) {
      localFaults.add(new Step(kind, cache.internDelivery(new Delivery(componentIndex, input))));
    }
  }

  private void visitState(GlobalState state) {
    int[] encoded = state.encodeState();
    if (!statesOnPath.add(encoded) || path.size() > MAX_STEP_COUNT) {
      throw createViolation("the exchange of messages does not terminate");
    }
    if (!isTruncated() && visitedStates.add(encoded)) {
      if (state.deliveryIds.isEmpty()) {
        checkProgress(state.copyState());
      }
      state.deliveryIds.forEach((int deliveryId) -> takeStep(state, new Step(null, deliveryId)));
      if (state.remainingFaultCount > 0) {
        injectFaults(state);
      }
    }
    statesOnPath.remove(encoded);
  }

  private void injectFaults(GlobalState state) {
    for (Step step : localFaults) {
      int stateId = state.localStateIds[cache.getDelivery(step.deliveryId()).receiverIndex()];
      if (cache.getTransition(stateId, step.deliveryId()).nextStateId() != stateId) {
        takeStep(state, step);
      }
    }
    for (int deliveryId : state.deliveryIds) {
      if (cache.getDelivery(deliveryId).input() instanceof Input.Detection detection) {
        boolean isFailedWaitCheck =
            detection.message() instanceof DetectorMessage.CheckResult result
                && !result.isValid()
                && detection.senderId() <= scenario.programs().size();
        for (FaultKind kind : bounds.faults()) {
          if (kind == FaultKind.LOSS
              || kind == FaultKind.DUPLICATE
              || (kind == FaultKind.FORGED_CHECK && isFailedWaitCheck)) {
            takeStep(state, new Step(kind, deliveryId));
          }
        }
      }
    }
  }

  private void takeStep(GlobalState state, Step step) {
    GlobalState next = state.copyState();
    path.addLast(step);
    next.remainingFaultCount -= step.fault() == null ? 0 : 1;
    if (step.fault() != FaultKind.DUPLICATE) {
      next.deliveryIds.rem(step.deliveryId());
    }
    if (step.fault() != FaultKind.LOSS) {
      deliverInput(
          next,
          step.fault() == FaultKind.FORGED_CHECK
              ? forgeSuccess(step.deliveryId())
              : step.deliveryId());
    }
    visitState(next);
    path.removeLast();
  }

  private int forgeSuccess(int deliveryId) {
    Delivery delivery = cache.getDelivery(deliveryId);
    Input.Detection detection = (Input.Detection) delivery.input();
    DetectorMessage.CheckId checkId = ((DetectorMessage.CheckResult) detection.message()).checkId();
    return cache.internDelivery(
        new Delivery(
            delivery.receiverIndex(),
            new Input.Detection(
                detection.senderId(), new DetectorMessage.CheckResult(checkId, true))));
  }

  private void deliverInput(GlobalState state, int deliveryId) {
    Delivery delivery = cache.getDelivery(deliveryId);
    int index = delivery.receiverIndex();
    if (delivery.input() instanceof Input.Detection detection
        && detection.message() instanceof DetectorMessage.Nomination) {
      recordWitness(state, new Witness(index, computeEdgeBits(state)));
    }
    TransitionCache.Transition transition =
        cache.getTransition(state.localStateIds[index], deliveryId);
    if (transition.reportedCycle() != null) {
      checkVictim(state, index, transition.reportedCycle());
    }
    state.localStateIds[index] = transition.nextStateId();
    state.deliveryIds.addAll(transition.sentDeliveryIds());
    if (hasEnded(state, index)) {
      state.witnessIds.removeIf((int witnessId) -> witnesses.get(witnessId).victimIndex() == index);
    }
    // An ended coordinator never changes, and its replies can be delayed instead. So delivering to
    // it at once loses no behaviour.
    for (int i = 0; i < state.deliveryIds.size(); i++) {
      if (hasEnded(state, cache.getDelivery(state.deliveryIds.getInt(i)).receiverIndex())) {
        deliverInput(state, state.deliveryIds.removeInt(i));
        return;
      }
    }
  }

  private boolean hasEnded(GlobalState state, int componentIndex) {
    return cache.getState(state.localStateIds[componentIndex]).hasEnded();
  }

  private long computeEdgeBits(GlobalState state) {
    long shardBits = 0;
    long coordinatorBits = -1;
    for (int index = 0; index < state.localStateIds.length; index++) {
      long bits = cache.getState(state.localStateIds[index]).edgeBits();
      if (index < scenario.programs().size()) {
        coordinatorBits &= bits;
      } else {
        shardBits |= bits;
      }
    }
    return shardBits & coordinatorBits;
  }

  private void recordWitness(GlobalState state, Witness witness) {
    if (!witnesses.contains(witness)) {
      witnesses.add(witness);
    }
    int witnessId = witnesses.indexOf(witness);
    if (!state.witnessIds.contains(witnessId)) {
      state.witnessIds.add(witnessId);
    }
  }

  private void checkVictim(GlobalState state, int victimIndex, DeadlockCycle cycle) {
    abortCount++;
    List<DeadlockCycle.Member> members = cycle.members();
    long cycleBits =
        IntStream.range(0, members.size())
            .mapToLong(
                i ->
                    Scenario.getEdgeBit(
                        members.get(i).txnId(),
                        members.get((i + 1) % members.size()).txnId(),
                        members.get(i).key()))
            .reduce(0, (left, right) -> left | right);
    boolean wasWhole =
        state
            .witnessIds
            .intStream()
            .mapToObj(witnesses::get)
            .anyMatch(
                witness ->
                    witness.victimIndex() == victimIndex
                        && (witness.edgeBits() & cycleBits) == cycleBits);
    if (!wasWhole || members.get(0).txnId().serverId() != victimIndex + 1) {
      throw createViolation("phantom cycle " + cycle);
    }
  }

  /** Runs one fair schedule: every timer fires, then all messages are delivered in FIFO order. */
  private void checkProgress(GlobalState state) {
    int roundCount = 0;
    while (!IntStream.range(0, scenario.programs().size())
        .allMatch(index -> hasEnded(state, index))) {
      if (++roundCount > MAX_TIMER_ROUNDS) {
        throw createViolation(
            "a transaction is unfinished after " + MAX_TIMER_ROUNDS + " timer periods");
      }
      signalComponents(state, Input.Signal.TIMER);
      for (int stepCount = 0; !state.deliveryIds.isEmpty(); stepCount++) {
        if (stepCount > MAX_STEP_COUNT) {
          throw createViolation("the messages of timer period " + roundCount + " do not terminate");
        }
        deliverInput(state, state.deliveryIds.removeInt(0));
      }
    }
    blockedStateCount += roundCount > 0 ? 1 : 0;
    maxTimerRoundCount = Math.max(maxTimerRoundCount, roundCount);
  }

  private void signalComponents(GlobalState state, Input.Signal signal) {
    for (int index = 0; index < scenario.getComponentCount(); index++) {
      deliverInput(state, cache.internDelivery(new Delivery(index, signal)));
    }
  }

  private AssertionError createViolation(String description) {
    StringBuilder message =
        new StringBuilder(description + " in " + scenario + " after these steps:");
    path.forEach(
        step ->
            message
                .append("\n  ")
                .append(step.fault() == null ? "" : step.fault() + " ")
                .append(cache.getDelivery(step.deliveryId())));
    return new AssertionError(message.toString());
  }
}
