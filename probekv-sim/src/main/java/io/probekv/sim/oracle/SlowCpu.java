package io.probekv.sim.oracle;

import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.sim.CpuModel;
import io.probekv.sim.Simulator;
import java.util.List;

/**
 * A loop whose turns take time, also for each entry of a detector message. It reports no queueing
 * delay, so admission does not protect it.
 */
final class SlowCpu implements CpuModel {
  private static final int ENTRIES_PER_TASK = 16;

  private final Simulator simulator;
  private final int taskMicros;
  private long entryCount;
  private long busyUntilMicros;

  SlowCpu(Simulator simulator, int taskMicros) {
    this.simulator = simulator;
    this.taskMicros = taskMicros;
  }

  void recordMessage(PeerMessage message) {
    if (message instanceof DetectorMessage.Shortcuts batch) {
      entryCount += countSteps(batch.shortcuts());
    } else if (message instanceof DetectorMessage.DenseComponentPart part) {
      // A collector searches each shortcut twice.
      entryCount += part.locks().size() + 3 * countSteps(part.shortcuts());
    } else if (message instanceof DetectorMessage.BlockingHolds batch) {
      entryCount += batch.holds().size();
    } else if (message instanceof DetectorMessage.BlockingWaits batch) {
      entryCount += batch.waits().stream().mapToInt(wait -> 1 + wait.holds().size()).sum();
    }
  }

  private static long countSteps(List<Shortcut> shortcuts) {
    return shortcuts.stream().mapToLong(shortcut -> 1 + shortcut.steps().size()).sum();
  }

  @Override
  public long getBusyUntilMicros() {
    return busyUntilMicros;
  }

  @Override
  public void finishTurn(int taskCount) {
    busyUntilMicros =
        simulator.getNowMicros() + (taskCount + entryCount / ENTRIES_PER_TASK) * taskMicros;
    entryCount = 0;
  }
}
