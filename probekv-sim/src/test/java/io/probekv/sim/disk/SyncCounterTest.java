package io.probekv.sim.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.core.storage.log.SharedLog;
import io.probekv.core.storage.log.SyncCounter;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import java.lang.reflect.Proxy;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sync counter proves after a start that ended early. Each start syncs one frame. */
class SyncCounterTest {
  private static final LogSettings SETTINGS = new LogSettings(4 << 10, 64 << 10, 100_000);

  private final Simulator simulator = new Simulator(1);
  private final SimLoop loop = new SimNetwork(simulator).startProcess(1, 1).getLoops().get(0);
  private SimLogFiles files = createEmptyFiles();
  private SyncCounter counter = new SimSyncCounter();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void intactLogHasNoLostWritesAfterARebootAndAFailedStart(int writeCount) {
    openLog(counter);
    counter = new SimSyncCounter();
    // A new counter file has this sequence.
    counter.setSequence(Long.MAX_VALUE);
    failStartAfter(writeCount);
    assertThat(openLog(counter).hasLostWrites()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void oldLogHasLostWritesAfterAFailedStart(int writeCount) {
    files = createOldCopy();
    failStartAfter(writeCount);
    assertThat(openLog(counter).hasLostWrites()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void oldLogHasLostWritesAfterAStartOnAnEmptyDisk(int writeCount) {
    SimLogFiles oldCopy = createOldCopy();
    files = createEmptyFiles();
    failStartAfter(writeCount);
    files = oldCopy;
    assertThat(openLog(counter).hasLostWrites()).isTrue();
  }

  @Test
  void oldLogHasLostWritesAfterARevocation() {
    SimLogFiles oldCopy = createOldCopy();
    openLog(counter).revokeContinuity();
    files = oldCopy;
    assertThat(openLog(counter).hasLostWrites()).isTrue();
  }

  private static SimLogFiles createEmptyFiles() {
    return new SimLogFiles(SETTINGS.segmentBytes(), () -> false);
  }

  private SimLogFiles createOldCopy() {
    openLog(counter);
    SimLogFiles copy = files.copyFiles();
    openLog(counter);
    return copy;
  }

  /** Opens the log in a process that ends after at most {@code writeCount} counter updates. */
  private void failStartAfter(int writeCount) {
    AtomicInteger remainingCount = new AtomicInteger(writeCount);
    Object failingCounter =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SyncCounter.class},
            (proxy, method, arguments) -> {
              if (method.getReturnType() == void.class && remainingCount.getAndDecrement() == 0) {
                throw new CancellationException();
              }
              return method.invoke(counter, arguments);
            });
    try {
      openLog((SyncCounter) failingCounter);
    } catch (CancellationException e) {
      assertThat(remainingCount).hasValue(-1);
    }
  }

  private LogStore openLog(SyncCounter usedCounter) {
    SharedLog log = new SharedLog(files, usedCounter, SETTINGS, 1, simulator.getRandom());
    return log.openHandle(loop, loop::submitTask, new SimLogDriver(new SimDisk(simulator), log));
  }
}
