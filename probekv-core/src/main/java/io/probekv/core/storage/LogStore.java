package io.probekv.core.storage;

import io.probekv.protocol.peer.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's handle on the write-ahead log that all groups of a server share.
 *
 * <p>Changes become durable in the order of the calls, and callbacks run on the loop in that order.
 * While the disk is full, callbacks are delayed. A failed fsync stops the server.
 */
public interface LogStore {
  /**
   * What the log held for a group when the server started.
   *
   * @param hardState the last value passed to {@link #saveHardState}, or null
   * @param firstIndex the index of the first retained entry; entries are contiguous from there
   * @param terms the term of each retained entry
   * @param controlEntries the retained entries whose type is not 0, by index
   */
  record RecoveredLog(
      byte @Nullable [] hardState,
      long firstIndex,
      long[] terms,
      NavigableMap<Long, LogEntry> controlEntries) {}

  /** Returns, once, the logs of this loop's groups by group id. */
  Map<Integer, RecoveredLog> takeRecoveredLogs();

  /**
   * Returns a nonzero random id. It equals the previous start's id exactly if there is proof that
   * the disk still holds everything that was synced under that id.
   */
  long getContinuityId();

  /**
   * Returns whether the log was empty at this start, or provably lacked something that was synced.
   */
  boolean hasLostWrites();

  /**
   * States that this loop's changes so far record the result of {@link #hasLostWrites}. Until those
   * of all loops are durable, the next start reports the lost writes again. Call it once.
   */
  void acknowledgeLostWrites();

  /** Makes the next start draw a new continuity id. It takes effect at once. */
  void revokeContinuity();

  /**
   * Replaces the group's term, vote and other small state, which outlives {@link #releaseEntries}.
   */
  void saveHardState(int groupId, byte[] hardState);

  /** Stores {@code entry} at {@code index}, and discards any entries at or after that index. */
  void appendEntry(int groupId, long index, LogEntry entry);

  /** Discards all of the group's entries. Its next entry has index {@code nextIndex}. */
  void resetEntries(int groupId, long nextIndex);

  /** Runs {@code onDurable} once all of this loop's earlier changes are durable. */
  void sync(Runnable onDurable);

  /**
   * Reads durable entries from {@code firstIndex} to at most {@code lastIndex}, stopping after
   * {@code maxBytes} but returning at least one. The list is empty if the first entry is no longer
   * retained.
   */
  void readEntries(
      int groupId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead);

  /**
   * Allows entries up to {@code index} to be deleted. They stay readable until the log needs the
   * space.
   */
  void releaseEntries(int groupId, long index);

  /** Returns the index of the group's first entry that is still readable. */
  long getFirstIndex(int groupId);

  /**
   * Returns whether the group's unreleased entries keep the log above its size limit, or soon will.
   */
  boolean isReleaseNeeded(int groupId);

  /**
   * States whether the group has committed entries that it will release once the store has them.
   */
  default void setReleasePending(int groupId, boolean isPending) {}

  /**
   * Returns whether a pending release, of any loop, keeps the log above its size limit. New writes
   * must wait for it. A group without a quorum has none, so it stops no other group.
   */
  default boolean isFull() {
    return false;
  }

  /** Returns whether the disk is so nearly full that new writes must be refused. */
  boolean isDiskFull();

  /** Returns whether the disk is full and unreleased entries keep the log from shrinking. */
  default boolean isWaitingForRelease() {
    return false;
  }
}
