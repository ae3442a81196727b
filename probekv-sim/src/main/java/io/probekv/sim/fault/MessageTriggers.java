package io.probekv.sim.fault;

import static java.util.Objects.requireNonNull;

import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.wire.Variants;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Aims faults at protocol steps. Message types are drawn uniformly, so rare steps are hit as often
 * as heartbeats.
 */
final class MessageTriggers {
  private static final int SAMPLES_PER_TYPE = 16;
  private static final List<Class<?>> ALL_TYPES = Variants.listVariants(PeerMessage.class);

  private static final class TypeState {
    final List<Envelope> samples = new ArrayList<>();
    final ArrayDeque<Predicate<Envelope>> triggers = new ArrayDeque<>();
    int messageCount;
  }

  private final Simulator simulator;
  private final Map<Class<?>, TypeState> states = new LinkedHashMap<>();
  private final List<Class<?>> observedTypes = new ArrayList<>();

  MessageTriggers(SimCluster cluster) {
    simulator = cluster.getSimulator();
    ALL_TYPES.forEach(type -> states.put(type, new TypeState()));
    cluster.getNetwork().addFilter(this::observeMessage);
  }

  /** Returns a message type, usually one that this run has already sent. */
  Class<?> drawType() {
    return simulator.drawElement(
        observedTypes.isEmpty() || simulator.drawBoolean(0.3) ? ALL_TYPES : observedTypes);
  }

  /**
   * Passes the next message of {@code type} to {@code trigger}, which returns whether it is sent.
   */
  void armTrigger(Class<?> type, Predicate<Envelope> trigger) {
    requireNonNull(states.get(type)).triggers.add(trigger);
  }

  /** Returns a uniform sample of the earlier messages of each type. */
  List<Envelope> getSamples() {
    return states.values().stream().flatMap(state -> state.samples.stream()).toList();
  }

  private boolean observeMessage(Envelope envelope) {
    TypeState state = requireNonNull(states.get(envelope.message().getClass()));
    if (state.messageCount++ == 0) {
      observedTypes.add(envelope.message().getClass());
    }
    int sampleIndex = simulator.getRandom().nextInt(state.messageCount);
    if (state.samples.size() < SAMPLES_PER_TYPE) {
      state.samples.add(envelope);
    } else if (sampleIndex < SAMPLES_PER_TYPE) {
      state.samples.set(sampleIndex, envelope);
    }
    return state.triggers.isEmpty() || state.triggers.remove().test(envelope);
  }
}
