package io.probekv.core.storage.log;

import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** One change to one group's log. */
public sealed interface LogRecord {
  int groupId();

  /** Stores an entry and discards those at or after its index. */
  @Tag(0)
  record Append(int groupId, long index, LogEntry entry) implements LogRecord {}

  /** Replaces the hard state. */
  @Tag(1)
  record SaveHardState(int groupId, byte[] hardState) implements LogRecord {}

  /** Discards all entries. */
  @Tag(2)
  record Reset(int groupId, long nextIndex) implements LogRecord {}

  /** Allows entries up to {@code index} to be deleted. */
  @Tag(3)
  record Release(int groupId, long index) implements LogRecord {}

  /** Repeats, at the start of a segment, what must outlive the deletion of earlier segments. */
  @Tag(4)
  record Summary(int groupId, long nextIndex, long releasedIndex, byte @Nullable [] hardState)
      implements LogRecord {}
}
