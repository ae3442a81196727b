package io.probekv.sim.fleet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one machine sends a TCP acknowledgement without data. As in Linux, one follows the
 * second unacknowledged segment, a segment that is unacknowledged for 40 ms, and every segment
 * while delayed acknowledgements are off.
 */
final class AckModel {
  private static final long ACK_DELAY_MICROS = 40_000;

  /** A server periodically turns delayed acknowledgements on again, on its peer connections. */
  private static final long MEAN_SOCKET_OPTION_DELAY_MICROS = 25_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** The receiving side of the connection with one machine. */
  static final class State {
    private final Machine peer;
    private @Nullable Class<?> lastReceivedType;
    private long lastReceivedMicros = Long.MIN_VALUE / 2;
    private long quickAckUntilMicros;
    private long ackDueMicros = NEVER;
    private int unacknowledgedCount;

    State(Machine peer) {
      this.peer = peer;
    }
  }

  private record Timer(State state, long dueMicros) {}

  private final Machine machine;
  private final List<State> readableStates = new ArrayList<>();
  private final ArrayDeque<Timer> timers = new ArrayDeque<>();

  AckModel(Machine machine) {
    this.machine = machine;
  }

  void recordReceivedData(State state, Class<?> type) {
    state.lastReceivedMicros = getNowMicros();
    state.lastReceivedType = type;
    readableStates.add(state);
    if (state.unacknowledgedCount++ == 0) {
      state.ackDueMicros = getNowMicros() + ACK_DELAY_MICROS;
      timers.add(new Timer(state, state.ackDueMicros));
      if (timers.size() == 1) {
        machine.simulator.scheduleMicros(ACK_DELAY_MICROS, this::runTimers);
      }
    }
  }

  /** Data carries an acknowledgement. A prompt reply also turns delayed acknowledgements on. */
  void recordSentData(State state) {
    clearPendingAck(state);
    if (!machine.isServer() || getNowMicros() - state.lastReceivedMicros < ACK_DELAY_MICROS) {
      state.quickAckUntilMicros = 0;
    }
  }

  /** The kernel acknowledges when the loop reads, which precedes the replies of that turn. */
  void acknowledgeReadData() {
    for (State state : readableStates) {
      if (state.unacknowledgedCount >= (getNowMicros() < state.quickAckUntilMicros ? 1 : 2)) {
        sendAck(state);
      }
    }
    readableStates.clear();
  }

  private void runTimers() {
    for (; !timers.isEmpty(); timers.remove()) {
      Timer timer = timers.element();
      State state = timer.state();
      if (state.ackDueMicros == timer.dueMicros()) {
        if (timer.dueMicros() > getNowMicros()) {
          machine.simulator.scheduleMicros(timer.dueMicros() - getNowMicros(), this::runTimers);
          return;
        }
        // The timeout turns delayed acknowledgements off.
        state.quickAckUntilMicros =
            machine.isServer() && state.peer.isServer()
                ? getNowMicros() + MEAN_SOCKET_OPTION_DELAY_MICROS
                : NEVER;
        sendAck(state);
      }
    }
  }

  private void sendAck(State state) {
    clearPendingAck(state);
    machine.sendAck(state.peer, requireNonNull(state.lastReceivedType));
  }

  private static void clearPendingAck(State state) {
    state.unacknowledgedCount = 0;
    state.ackDueMicros = NEVER;
  }

  private long getNowMicros() {
    return machine.simulator.getNowMicros();
  }
}
