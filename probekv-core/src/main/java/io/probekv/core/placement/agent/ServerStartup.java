package io.probekv.core.placement.agent;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PlacementMessage.ReportAccepted;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Takes a started server to the point where it leads at full speed, and is therefore ready. It runs
 * on loop 0. See journal/decisions/server-readiness.md.
 */
final class ServerStartup {
  /** A server that is still slow, or without its leaderships, has a lasting problem by then. */
  private static final long RETURN_TIMEOUT_MS = 60_000;

  /** For this long, a load still starts the warm-up of a server that leads nothing. */
  private static final long IDLE_PERIOD_MS = 10_000;

  /** The phases, in their order. */
  enum Phase {
    /** Its latency is that of its backlog, so it is neither measured nor given leaderships. */
    CATCHING_UP,
    /** It has caught up, and the load is too low to need the next two phases. */
    IDLE,
    /** Like {@link #CATCHING_UP}, while the code of leaders is compiled. */
    WARMING_UP,
    /** Placement returns its share of the leaderships. */
    RETURNING,
    /** It has its share. A slow verdict still makes it unready, until the timeout. */
    CHECKING_SPEED,
    FINISHED
  }

  private final Loop loop;
  private final CatchUpMonitor.Progress[] progressByLoop;
  private Consumer<Runnable> warmUp = Runnable::run;
  private Phase phase = Phase.CATCHING_UP;
  private long deadlineMs = Long.MAX_VALUE;
  private boolean isClusterBusy;
  private boolean awaitsLeaderships;
  private String slowness = "";

  ServerStartup(Loop loop) {
    this.loop = loop;
    progressByLoop = new CatchUpMonitor.Progress[loop.getLoopCount()];
    Arrays.fill(progressByLoop, CatchUpMonitor.Progress.BEHIND);
  }

  /** {@code task} must run its argument on loop 0 when it has finished. */
  void setWarmUp(Consumer<Runnable> task) {
    warmUp = task;
  }

  /** Skips all phases, for a founder of a new cluster. */
  void finish() {
    phase = Phase.FINISHED;
  }

  boolean isStarting() {
    return phase == Phase.CATCHING_UP || phase == Phase.WARMING_UP;
  }

  boolean isReturning() {
    return phase == Phase.RETURNING;
  }

  boolean needsProgress() {
    return phase == Phase.CATCHING_UP || phase == Phase.IDLE;
  }

  void recordProgress(int loopIndex, CatchUpMonitor.Progress progress) {
    progressByLoop[loopIndex] = progress;
  }

  void handleAccepted(ReportAccepted accepted) {
    isClusterBusy = accepted.isClusterBusy();
    awaitsLeaderships = accepted.awaitsLeaderships();
    slowness =
        accepted.slowServers().stream()
            .filter(slow -> slow.serverId() == loop.getServerId())
            .map(SlowServer::describeLatency)
            .findAny()
            .orElse("");
  }

  /** Returns why the server cannot lead at full speed yet, or the empty string. */
  String describeWait() {
    return switch (phase) {
      case CATCHING_UP -> "starting: its replicas are catching up";
      case WARMING_UP -> "starting: it is warming up";
      case RETURNING, CHECKING_SPEED -> {
        if (!slowness.isEmpty()) {
          yield "starting: it is slow; " + slowness;
        }
        yield isReturning() ? "starting: its leaderships are returning" : "";
      }
      case IDLE, FINISHED -> "";
    };
  }

  /** Without a placement leader, which {@code isCutOff} tells, no leadership would return. */
  void tick(boolean leadsShards, boolean isCutOff) {
    if (phase == Phase.CATCHING_UP
        && Arrays.stream(progressByLoop).noneMatch(CatchUpMonitor.Progress.BEHIND::equals)) {
      enterPhase(Phase.IDLE, IDLE_PERIOD_MS);
    }
    if (loop.getMonotonicMs() >= deadlineMs
        || (phase == Phase.IDLE && leadsShards)
        || (isCutOff && (phase == Phase.RETURNING || phase == Phase.CHECKING_SPEED))) {
      finish();
    } else if (phase == Phase.IDLE
        && (isClusterBusy
            || Arrays.asList(progressByLoop).contains(CatchUpMonitor.Progress.BUSY))) {
      enterPhase(Phase.WARMING_UP, RETURN_TIMEOUT_MS);
      warmUp.accept(this::finishWarmUp);
    } else if (phase == Phase.RETURNING && !awaitsLeaderships) {
      phase = Phase.CHECKING_SPEED;
    }
  }

  private void finishWarmUp() {
    if (phase == Phase.WARMING_UP) {
      awaitsLeaderships = true;
      enterPhase(Phase.RETURNING, RETURN_TIMEOUT_MS);
    }
  }

  private void enterPhase(Phase next, long timeoutMs) {
    phase = next;
    deadlineMs = loop.getMonotonicMs() + timeoutMs;
  }
}
