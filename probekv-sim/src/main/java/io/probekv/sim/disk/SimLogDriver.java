package io.probekv.sim.disk;

import io.probekv.core.storage.log.LogDriver;
import io.probekv.core.storage.log.SharedLog;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Drives the production log with events, so that a crash can fall between a write and its sync. */
final class SimLogDriver implements LogDriver {
  private final ArrayDeque<Consumer<SharedLog>> tasks = new ArrayDeque<>();
  private final SimDisk disk;
  private final SharedLog log;
  private boolean busy;

  SimLogDriver(SimDisk disk, SharedLog log) {
    this.disk = disk;
    this.log = log;
  }

  @Override
  public void submitTask(Consumer<SharedLog> task) {
    tasks.add(task);
    if (!busy) {
      startCycle();
    }
  }

  @Override
  public void submitRead(Runnable read) {
    disk.scheduleIo(500, read);
  }

  @Override
  public boolean isDiskFull() {
    return disk.isNearlyFull();
  }

  private void startCycle() {
    while (!tasks.isEmpty()) {
      tasks.remove().accept(log);
    }
    busy = log.hasBatches();
    if (!busy) {
      return;
    }
    if (log.writeBatches()) {
      disk.scheduleIo(1000, this::finishCycle);
    } else {
      disk.scheduleIo(SimDisk.FULL_RETRY_MICROS, this::startCycle);
    }
  }

  private void finishCycle() {
    log.syncBatches();
    log.reclaimSpace(disk.isNearlyFull());
    startCycle();
  }
}
