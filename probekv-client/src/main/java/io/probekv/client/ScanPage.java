package io.probekv.client;

import io.probekv.protocol.ReadScope;
import io.probekv.protocol.ScanEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param entries may be fewer than the limit, or none, before the scan has ended
 * @param nextCursor the cursor of the next page, or null if the scan has ended
 * @param snapshotTimestamp the scan sees exactly the commits at or before it
 * @param scope the cluster's epoch and the user's key patterns
 */
public record ScanPage(
    List<ScanEntry> entries,
    byte @Nullable [] nextCursor,
    long snapshotTimestamp,
    ReadScope scope) {
  public ScanPage(List<ScanEntry> entries, byte @Nullable [] nextCursor, long snapshotTimestamp) {
    this(entries, nextCursor, snapshotTimestamp, new ReadScope(0, ReadScope.NO_KEY_FILTER));
  }
}
