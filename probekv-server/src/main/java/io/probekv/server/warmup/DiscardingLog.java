package io.probekv.server.warmup;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.protocol.peer.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link LogStore} of a warm-up node, which never restarts and so needs no entry again. */
final class DiscardingLog implements LogStore {
  private final Loop loop;

  DiscardingLog(Loop loop) {
    this.loop = loop;
  }

  @Override
  public Map<Integer, RecoveredLog> takeRecoveredLogs() {
    return Map.of();
  }

  @Override
  public long getContinuityId() {
    return 1;
  }

  @Override
  public boolean hasLostWrites() {
    return false;
  }

  @Override
  public void acknowledgeLostWrites() {}

  @Override
  public void revokeContinuity() {}

  @Override
  public void saveHardState(int groupId, byte[] hardState) {}

  @Override
  public void appendEntry(int groupId, long index, LogEntry entry) {}

  @Override
  public void resetEntries(int groupId, long nextIndex) {}

  @Override
  public void sync(Runnable onDurable) {
    loop.runAtTurnEnd(onDurable);
  }

  @Override
  public void readEntries(
      int groupId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    loop.runAtTurnEnd(() -> onRead.accept(List.of()));
  }

  @Override
  public void releaseEntries(int groupId, long index) {}

  @Override
  public long getFirstIndex(int groupId) {
    return 1;
  }

  @Override
  public boolean isReleaseNeeded(int groupId) {
    return false;
  }

  @Override
  public boolean isDiskFull() {
    return false;
  }
}
