package io.probekv.sim.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.LogStore.RecoveredLog;
import io.probekv.protocol.peer.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Makes random changes to one group's log, and knows every state that a crash may leave. */
final class LogModel {
  /** A group's log after one change. {@code entries} includes released entries. */
  private record State(
      byte[] hardState, NavigableMap<Long, LogEntry> entries, long nextIndex, long releasedIndex) {}

  private final List<State> states =
      new ArrayList<>(List.of(new State(null, new TreeMap<>(), 1, 0)));
  private final int groupId;
  private final RandomGenerator random;
  private int syncedStateIndex;

  LogModel(int groupId, RandomGenerator random) {
    this.groupId = groupId;
    this.random = random;
  }

  void makeRandomChange(LogStore log) {
    State state = states.get(states.size() - 1);
    byte[] hardState = state.hardState;
    NavigableMap<Long, LogEntry> entries = new TreeMap<>(state.entries);
    long nextIndex = state.nextIndex;
    long releasedIndex = state.releasedIndex;
    int choice = random.nextInt(100);
    if (choice < 10) {
      hardState = drawBytes(20);
      log.saveHardState(groupId, hardState);
    } else if (choice < 12) {
      nextIndex = random.nextLong(1, 2 * nextIndex + 2);
      releasedIndex = nextIndex - 1;
      entries.clear();
      log.resetEntries(groupId, nextIndex);
    } else if (choice < 25) {
      releasedIndex = random.nextLong(releasedIndex, nextIndex);
      log.releaseEntries(groupId, releasedIndex);
    } else {
      long index = choice < 30 ? random.nextLong(releasedIndex + 1, nextIndex + 1) : nextIndex;
      LogEntry entry =
          new LogEntry(
              random.nextLong(), random.nextInt(8) / 7, drawBytes(choice < 98 ? 100 : 3000));
      entries.tailMap(index).clear();
      entries.put(index, entry);
      nextIndex = index + 1;
      log.appendEntry(groupId, index, entry);
    }
    int stateIndex = states.size();
    states.add(new State(hardState, entries, nextIndex, releasedIndex));
    log.sync(
        () -> {
          assertThat(stateIndex).as("callback order").isEqualTo(syncedStateIndex + 1);
          syncedStateIndex = stateIndex;
        });
  }

  /**
   * Checks that {@code log} is a state that this group had, and no older than its last sync unless
   * {@code lossAllowed}. Returns the expected entries.
   */
  List<LogEntry> checkRecovery(RecoveredLog log, boolean lossAllowed) {
    for (int i = states.size() - 1; i >= (lossAllowed ? 0 : syncedStateIndex); i--) {
      if (matchesState(log, states.get(i))) {
        states.subList(i + 1, states.size()).clear();
        syncedStateIndex = i;
        return List.copyOf(states.get(i).entries.tailMap(log.firstIndex()).values());
      }
    }
    throw new AssertionError("group " + groupId + " recovered an impossible state: " + log);
  }

  private static boolean matchesState(RecoveredLog log, State state) {
    Map<Long, LogEntry> retained = state.entries.tailMap(log.firstIndex());
    return Arrays.equals(log.hardState(), state.hardState)
        && log.firstIndex() <= state.releasedIndex + 1
        && log.firstIndex() + log.terms().length == state.nextIndex
        && Arrays.equals(
            log.terms(), retained.values().stream().mapToLong(LogEntry::term).toArray())
        && List.copyOf(log.controlEntries().keySet())
            .equals(
                retained.keySet().stream()
                    .filter(index -> retained.get(index).type() != 0)
                    .toList());
  }

  private byte[] drawBytes(int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength)];
    random.nextBytes(bytes);
    return bytes;
  }
}
