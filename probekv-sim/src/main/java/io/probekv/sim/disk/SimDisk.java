package io.probekv.sim.disk;

import static java.util.Objects.requireNonNull;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.core.storage.log.SharedLog;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One server's disk, which outlives its processes. It holds the production log and a simulated
 * store.
 */
public final class SimDisk {
  /** A copy of the data directory, for {@link #restoreImage}. */
  public static final class Image {
    private final SimLogFiles files;
    private final SimStoreData storeData;

    private Image(SimLogFiles files, SimStoreData storeData) {
      this.files = files;
      this.storeData = storeData;
    }
  }

  static final long FULL_RETRY_MICROS = 100_000;
  private final List<LogStore> logStores = new ArrayList<>();
  private final List<Store> stores = new ArrayList<>();
  private final Simulator simulator;
  private final RandomGenerator random;
  private final LogSettings settings;
  private SimLogFiles files;
  private SimStoreData storeData;
  private SimSyncCounter counter = new SimSyncCounter();
  private @Nullable SimProcess process;
  private long extraLatencyMicros;
  private long extraStoreReadMicros;
  private boolean hasExactKeyFilter;
  private boolean full;
  private boolean nearlyFull;
  private long freeBytes = Long.MAX_VALUE;
  private boolean storeStalled;
  private int damageCount;

  /**
   * Creates a disk whose log retains a random 16 to 256 KiB, so that short runs delete segments.
   */
  public SimDisk(Simulator simulator) {
    this(
        simulator,
        new LogSettings(4 << 10, (16L << 10) << simulator.getRandom().nextInt(5), 100_000));
  }

  public SimDisk(Simulator simulator, LogSettings settings) {
    this.simulator = simulator;
    this.random = simulator.getRandom().split();
    this.settings = settings;
    clearData();
  }

  /**
   * Recovers the disk for a new process. As in a server, a damaged log leaves log and store empty.
   */
  public void open(SimProcess newProcess) {
    requireClosed();
    process = newProcess;
    SharedLog log;
    try {
      log = openLog();
    } catch (DamagedStorageException e) {
      simulator.traceEvent(() -> "server " + newProcess.getServerId() + ": " + e.getMessage());
      damageCount++;
      clearData();
      log = openLog();
    }
    SimLogDriver driver = new SimLogDriver(this, log);
    logStores.clear();
    stores.clear();
    for (SimLoop loop : process.getLoops()) {
      logStores.add(log.openHandle(loop, loop::submitTask, driver));
      stores.add(new SimStore(this, storeData, loop));
    }
  }

  public LogStore getLogStore(int loopIndex) {
    return logStores.get(loopIndex);
  }

  public Store getStore(int loopIndex) {
    return stores.get(loopIndex);
  }

  /**
   * Ends the process and loses unflushed store batches. A power loss also drops or tears unsynced
   * log writes and clears the sync counter.
   */
  public void crash(boolean powerLoss) {
    if (process != null && process.isRunning()) {
      process.crash();
    }
    process = null;
    storeData.crash(random);
    if (powerLoss) {
      files.losePower(random);
      counter = new SimSyncCounter();
    }
  }

  /**
   * Ends the process as a failed sync of its unsynced log frame does, and returns whether it had
   * one. That frame stays readable, and is lost at the next power loss unless it is written again.
   */
  public boolean crashAtFailedSync() {
    crash(false);
    counter.revokeEpoch();
    return files.failSync();
  }

  public void wipe() {
    requireClosed();
    clearData();
  }

  /** Copies the files as an atomic file system snapshot would. The server may be running. */
  public Image copyImage() {
    return new Image(files.copyFiles(), storeData.copyDurableData());
  }

  public void restoreImage(Image image) {
    requireClosed();
    files = image.files.copyFiles();
    storeData = image.storeData.copyDurableData();
  }

  /**
   * Flips one bit in a random segment, before its trailing zeros. It may hit an unused part of a
   * recycled file.
   */
  public void corruptLog() {
    requireClosed();
    if (files.segments.isEmpty()) {
      return;
    }
    byte[] bytes =
        requireNonNull(
            files.segments.get(files.segments.firstKey() + random.nextInt(files.segments.size())));
    int length = bytes.length;
    while (length > 1 && bytes[length - 1] == 0) {
      length--;
    }
    bytes[random.nextInt(length)] ^= (byte) (1 << random.nextInt(8));
  }

  /** Destroys the log's last frame, although it was synced. The process must have ended. */
  public void zeroLastFrame() {
    files.zeroLastFrame();
  }

  public long getLogSizeBytes() {
    return getLogFiles().segments.values().stream().mapToLong(segment -> segment.length).sum();
  }

  /** Returns how many starts found the log damaged. */
  public int getDamageCount() {
    return damageCount;
  }

  public void setExtraLatencyMicros(long extraLatencyMicros) {
    this.extraLatencyMicros = extraLatencyMicros;
  }

  /** Delays the store's reads, and not the log. */
  public void setExtraStoreReadMicros(long extraStoreReadMicros) {
    this.extraStoreReadMicros = extraStoreReadMicros;
  }

  /** From now on no absent key passes the store's filter, so none needs a read. */
  public void makeKeyFilterExact() {
    hasExactKeyFilter = true;
  }

  boolean hasExactKeyFilter() {
    return hasExactKeyFilter;
  }

  /** While full, the store writes nothing and the log only fills its current segment. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** While nearly full, the disk reports itself as full, but writes still succeed. */
  public void setNearlyFull(boolean nearlyFull) {
    this.nearlyFull = nearlyFull;
  }

  boolean isNearlyFull() {
    return full || nearlyFull;
  }

  /** Sets the free space that the store reports. It refuses no write. */
  public void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  public boolean isFull() {
    return full;
  }

  /** While stalled, the store writes nothing, and the log is unaffected. */
  public void setStoreStalled(boolean storeStalled) {
    this.storeStalled = storeStalled;
  }

  boolean isStoreStalled() {
    return storeStalled;
  }

  SimLogFiles getLogFiles() {
    return files;
  }

  /**
   * Runs {@code task} after a random delay of up to {@code maxMicros} plus the extra latency,
   * unless the process has ended.
   */
  void scheduleIo(long maxMicros, Runnable task) {
    scheduleIo(maxMicros, 0, task);
  }

  void scheduleStoreRead(long maxMicros, Runnable task) {
    scheduleIo(maxMicros, extraStoreReadMicros, task);
  }

  private void scheduleIo(long maxMicros, long addedMicros, Runnable task) {
    SimProcess owner = requireNonNull(process);
    simulator.scheduleMicros(
        random.nextLong(maxMicros / 10, maxMicros) + extraLatencyMicros + addedMicros,
        () -> {
          if (owner.isRunning()) {
            task.run();
          }
        });
  }

  /** Like {@link #scheduleIo}, but also waits until the disk has space. */
  void scheduleWrite(long maxMicros, Runnable task) {
    scheduleIo(
        maxMicros,
        () -> {
          if (full) {
            scheduleWrite(FULL_RETRY_MICROS, task);
          } else {
            task.run();
          }
        });
  }

  private SharedLog openLog() {
    return new SharedLog(
        files, counter, settings, requireNonNull(process).getLoops().size(), random);
  }

  private void clearData() {
    files = new SimLogFiles(settings.segmentBytes(), this::isFull);
    storeData = new SimStoreData();
  }

  private void requireClosed() {
    if (process != null) {
      throw new IllegalStateException("the disk is open; call crash first");
    }
  }
}
