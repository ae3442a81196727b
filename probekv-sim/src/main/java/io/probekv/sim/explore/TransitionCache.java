package io.probekv.sim.explore;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.sim.explore.Component.Delivery;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the states of components and their messages, and runs each distinct step once. Production
 * objects cannot be copied, so a state is rebuilt by replaying the inputs that first led to it.
 */
final class TransitionCache {
  /** {@code parent} and {@code lastInput} are null in an initial state. */
  record LocalState(
      int componentIndex,
      @Nullable LocalState parent,
      @Nullable Input lastInput,
      long edgeBits,
      boolean hasEnded) {}

  record Transition(
      int nextStateId, IntArrayList sentDeliveryIds, @Nullable DeadlockCycle reportedCycle) {}

  private final Scenario scenario;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<LocalState> states = new ArrayList<>();
  private final Map<String, Integer> stateIds = new HashMap<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<Delivery, Integer> deliveryIds = new HashMap<>();
  private final Long2ObjectOpenHashMap<Transition> transitions = new Long2ObjectOpenHashMap<>();

  TransitionCache(Scenario scenario) {
    this.scenario = scenario;
  }

  int getInitialStateId(int componentIndex) {
    return internState(createComponent(componentIndex), null, null);
  }

  LocalState getState(int stateId) {
    return states.get(stateId);
  }

  Delivery getDelivery(int deliveryId) {
    return deliveries.get(deliveryId);
  }

  int internDelivery(Delivery delivery) {
    return deliveryIds.computeIfAbsent(
        delivery,
        unused -> {
          deliveries.add(delivery);
          return deliveries.size() - 1;
        });
  }

  Transition getTransition(int stateId, int deliveryId) {
    long key = ((long) stateId << 32) | deliveryId;
    Transition transition = transitions.get(key);
    if (transition == null) {
      transition = computeTransition(getState(stateId), getDelivery(deliveryId).input());
      transitions.put(key, transition);
    }
    return transition;
  }

  private Transition computeTransition(LocalState state, Input input) {
    Component component = replayState(state);
    IntArrayList sentIds = new IntArrayList();
    component.runTurn(input).forEach(delivery -> sentIds.add(internDelivery(delivery)));
    return new Transition(
        internState(component, state, input),
        sentIds,
        component instanceof ModelCoordinator coordinator ? coordinator.getReportedCycle() : null);
  }

  private Component replayState(LocalState state) {
    if (state.parent() == null) {
      return createComponent(state.componentIndex());
    }
    Component component = replayState(state.parent());
    component.runTurn(requireNonNull(state.lastInput()));
    return component;
  }

  private Component createComponent(int index) {
    return index < scenario.programs().size()
        ? new ModelCoordinator(scenario, index, meters)
        : new ModelShard(index, meters);
  }

  /**
   * A coordinator whose transaction has ended retains nothing about it, so all such states are one.
   */
  private int internState(
      Component component, @Nullable LocalState parent, @Nullable Input lastInput) {
    int index = component.getServerId() - 1;
    boolean hasEnded = component instanceof ModelCoordinator coordinator && coordinator.hasEnded();
    return stateIds.computeIfAbsent(
        hasEnded ? "ended " + index : StateEncoder.encodeState(component),
        unused -> {
          states.add(new LocalState(index, parent, lastInput, component.getEdgeBits(), hasEnded));
          return states.size() - 1;
        });
  }
}
