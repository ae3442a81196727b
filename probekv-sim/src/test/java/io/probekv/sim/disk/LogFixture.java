package io.probekv.sim.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.LogStore.RecoveredLog;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One simulated server that runs only the shared log, with a model of each group. */
final class LogFixture {
  static final LogSettings SETTINGS = new LogSettings(2048, 8192, 1000);
  private static final int GROUP_COUNT = 4;
  final Simulator simulator;
  final SimDisk disk;
  private final SimNetwork network;
  private final List<LogModel> models = new ArrayList<>();
  private final Map<Integer, RecoveredLog> recoveredLogs = new HashMap<>();
  private int loopCount;

  LogFixture(long seed) {
    simulator = new Simulator(seed);
    network = new SimNetwork(simulator);
    disk = new SimDisk(simulator, SETTINGS);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      models.add(new LogModel(groupId, simulator.getRandom()));
    }
    startServer();
  }

  /** Starts with a random number of loops, and returns the continuity id. */
  long startServer() {
    loopCount = simulator.getRandom().nextInt(1, 4);
    disk.open(network.startProcess(1, loopCount));
    recoveredLogs.clear();
    for (int i = 0; i < loopCount; i++) {
      recoveredLogs.putAll(disk.getLogStore(i).takeRecoveredLogs());
    }
    return getLog(0).getContinuityId();
  }

  LogStore getLog(int groupId) {
    return disk.getLogStore(groupId % loopCount);
  }

  RecoveredLog getRecoveredLog(int groupId) {
    return recoveredLogs.getOrDefault(
        groupId, new RecoveredLog(null, 1, new long[0], new TreeMap<>()));
  }

  /** Returns with the last changes unsynced. */
  void makeRandomChanges(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      int groupId = simulator.getRandom().nextInt(GROUP_COUNT);
      models.get(groupId).makeRandomChange(getLog(groupId));
      simulator.runForMs(simulator.drawBoolean(0.4) ? 1 : 0);
    }
  }

  void checkRecovery(boolean lossAllowed) {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      RecoveredLog log = getRecoveredLog(groupId);
      List<LogEntry> expected = models.get(groupId).checkRecovery(log, lossAllowed);
      assertThat(wrapPayloads(readEntries(groupId, log.firstIndex(), Integer.MAX_VALUE)))
          .as("seed %d, group %d", simulator.getSeed(), groupId)
          .isEqualTo(wrapPayloads(expected));
    }
  }

  List<LogEntry> readEntries(int groupId, long firstIndex, int maxBytes) {
    CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
    getLog(groupId).readEntries(groupId, firstIndex, Long.MAX_VALUE, maxBytes, result::complete);
    simulator.runUntil("a log read", 1000, result::isDone);
    return result.join();
  }

  private static List<ByteBuffer> wrapPayloads(List<LogEntry> entries) {
    return entries.stream().map(entry -> ByteBuffer.wrap(entry.payload())).toList();
  }
}
