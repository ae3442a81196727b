package io.probekv.resp.scheduling;

import io.probekv.core.flow.StartRateLimiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.client.Reply;

/**
 * Bounds the {@code TXN.EXEC} commands of one turn while the loop refuses starts. A refusal makes
 * room for a pipeline's next command at once. That work would lengthen the turns, which lowers the
 * start rate and causes more refusals. See journal/bugs/deep-pipelines-stay-refused.md.
 */
final class ExecutePacer {
  private static final int MAX_COMMANDS_PER_TURN = StartRateLimiter.CAPACITY;

  /** Each connection may start this many beyond that limit, so that none starves. */
  private static final int GUARANTEED_COMMANDS_PER_TURN = 2;

  /** The limit lasts this long after a refusal. */
  private static final long PACING_PERIOD_MICROS = 20_000;

  private final Loop loop;
  private final TurnCounter loopCounter = new TurnCounter();
  private long pacedUntilMicros;

  ExecutePacer(Loop loop) {
    this.loop = loop;
  }

  void recordOutcome(Reply outcome) {
    if (outcome instanceof Reply.Failure failure && failure.getOwnFailure().isStartRefusal()) {
      pacedUntilMicros = loop.getMonotonicMicros() + PACING_PERIOD_MICROS;
    }
  }

  /** The commands of one connection. */
  final class Lane {
    private final TurnCounter counter = new TurnCounter();
    private final Runnable onResumed;
    private boolean isPaused;

    Lane(Runnable onResumed) {
      this.onResumed = onResumed;
    }

    /** Returns false if the next command must wait. {@code onResumed} then runs 1 ms later. */
    boolean tryStartCommand() {
      long turnMicros = loop.getTurnStartMicros();
      if (turnMicros >= pacedUntilMicros
          || loopCounter.tryIncrement(turnMicros, MAX_COMMANDS_PER_TURN)
          || counter.tryIncrement(turnMicros, GUARANTEED_COMMANDS_PER_TURN)) {
        return true;
      }
      if (!isPaused) {
        isPaused = true;
        loop.schedule(
            1,
            () -> {
              isPaused = false;
              onResumed.run();
            });
      }
      return false;
    }
  }

  private static final class TurnCounter {
    private long countedTurnMicros;
    private int count;

    boolean tryIncrement(long turnMicros, int maxCount) {
      count = turnMicros == countedTurnMicros ? count : 0;
      countedTurnMicros = turnMicros;
      if (count == maxCount) {
        return false;
      }
      count++;
      return true;
    }
  }
}
