package io.probekv.core.flow;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Operation;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that work occupies, in bytes. Its time on a loop is about proportional. */
public final class Costs {
  /** Work of at least this cost is bulk: it waits and is refused before other work. */
  public static final long BULK_BYTES = 64 << 10;

  /** The objects of one request, call or message, apart from its keys and values. */
  public static final long BASE_BYTES = 512;

  /** The objects of one key: its own, its write, and its lock or cache entry. */
  private static final long KEY_OVERHEAD_BYTES = 320;

  private Costs() {}

  /**
   * Estimates a transaction that has locks and requests of {@code requestBytes}. The overhead of a
   * key covers both a lock and a write, so it counts once.
   */
  public static long estimateTransaction(
      long lockedKeyCount, long lockedKeyBytes, long requestBytes) {
    // Repeated reads of one key would otherwise add up without limit.
    long overheadBytes = Math.min(lockedKeyCount, Limits.MAX_TRANSACTION_KEYS) * KEY_OVERHEAD_BYTES;
    return BASE_BYTES
        + Math.min(lockedKeyBytes, Limits.MAX_TRANSACTION_BYTES)
        + Math.max(overheadBytes, requestBytes);
  }

  public static long estimateKeys(List<Key> keys) {
    long byteCount = keys.size() * KEY_OVERHEAD_BYTES;
    for (int i = 0; i < keys.size(); i++) {
      byteCount += keys.get(i).getBytes().length;
    }
    return byteCount;
  }

  /**
   * Returns the end of the shortest run of keys from {@code startIndex} that costs {@code
   * byteCount}, or of all.
   */
  public static int findEndIndex(List<Key> keys, int startIndex, long byteCount) {
    int endIndex = startIndex;
    for (long totalBytes = 0; totalBytes < byteCount && endIndex < keys.size(); endIndex++) {
      totalBytes += KEY_OVERHEAD_BYTES + keys.get(endIndex).getBytes().length;
    }
    return endIndex;
  }

  public static long estimateOperations(WriteList writes) {
    return writes.size() * KEY_OVERHEAD_BYTES + writes.getSizeBytes();
  }

  public static long estimateOperations(List<? extends Operation> operations) {
    long byteCount = operations.size() * KEY_OVERHEAD_BYTES;
    for (int i = 0; i < operations.size(); i++) {
      byteCount += operations.get(i).getSizeBytes();
    }
    return byteCount;
  }

  public static long estimateIntents(List<LockIntent> intents) {
    long byteCount = intents.size() * KEY_OVERHEAD_BYTES;
    for (int i = 0; i < intents.size(); i++) {
      byteCount += intents.get(i).key().getBytes().length;
    }
    return byteCount;
  }

  public static long estimateMessage(PeerMessage message) {
    return BASE_BYTES + estimatePayload(message);
  }

  private static long estimatePayload(PeerMessage message) {
    if (message instanceof ShardMessage.Prepare prepare) {
      return estimateOperations(prepare.writes()) + estimateOperations(prepare.conditions());
    } else if (message instanceof ShardMessage.Acquire acquire) {
      return estimateKeys(acquire.keys());
    } else if (message instanceof ShardMessage.ReadSnapshot read) {
      return estimateKeys(read.keys());
    } else if (message instanceof DetectorMessage.BlockingWaits waits) {
      return waits.announcements().stream()
          .mapToLong(next -> estimateIntents(next.intents()))
          .sum();
    } else if (message instanceof CoordinatorMessage.Granted granted) {
      return estimateValues(granted.values());
    } else if (message instanceof CoordinatorMessage.Completed completed) {
      return estimateValues(completed.values());
    } else if (message instanceof CoordinatorMessage.PageRead page) {
      return page.entries().stream().mapToLong(Costs::estimateEntry).sum();
    } else if (message instanceof RaftMessage.Append append) {
      return estimateLogEntries(append.entries());
    } else if (message instanceof RaftMessage.SnapshotChunk chunk) {
      return chunk.data().length;
    }
    return message instanceof RelayedMessage relayed ? relayed.payload().length : 0;
  }

  private static long estimateValues(List<byte @Nullable []> values) {
    long byteCount = 0;
    for (int i = 0; i < values.size(); i++) {
      byte[] value = values.get(i);
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }

  private static long estimateLogEntries(List<LogEntry> entries) {
    long byteCount = 0;
    for (int i = 0; i < entries.size(); i++) {
      byteCount += entries.get(i).payload().length;
    }
    return byteCount;
  }

  private static long estimateEntry(ScanEntry entry) {
    return KEY_OVERHEAD_BYTES + entry.key().getBytes().length + entry.value().length;
  }
}
