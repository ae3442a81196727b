package io.probekv.core.snapshot;

import io.probekv.core.storage.Store;

/**
 * The disk space that one checkpoint may fill with replaced values. One commit can replace any
 * number of bytes, so only the store's writer can apply the limit.
 */
public final class CopyBudget {
  /** The values need twice their size to remain free, until a merge has dropped their originals. */
  private static final int SPARE_BYTES_PER_COPIED_BYTE = 3;

  /** The periodic checks of the free space are soon enough for this much. */
  private static final long MIN_BYTES = 1 << 20;

  private long remainingBytes;

  public CopyBudget(Store store) {
    remainingBytes = Math.max(MIN_BYTES, store.getSpareDiskBytes() / SPARE_BYTES_PER_COPIED_BYTE);
  }

  /** Returns false if the copy must not be written. Its snapshot is then lost. */
  public boolean tryCharge(long byteCount) {
    if (byteCount > remainingBytes) {
      return false;
    }
    remainingBytes -= byteCount;
    return true;
  }
}
