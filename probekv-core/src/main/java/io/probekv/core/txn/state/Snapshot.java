package io.probekv.core.txn.state;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp of a read-only transaction, which its first read chooses, and the pins of its
 * scans.
 */
public final class Snapshot {
  private List<Runnable> waitingOperations = List.of();
  private @Nullable ScanState scans;
  private long timestamp;
  private boolean choosing;
  private boolean isShared;

  public ScanState getOrCreateScans() {
    if (scans == null) {
      scans = new ScanState();
    }
    return scans;
  }

  public boolean hasTimestamp() {
    return timestamp != 0;
  }

  public long getTimestamp() {
    return timestamp;
  }

  /**
   * Returns whether {@code operation} is to choose the timestamp. If not, it runs again once
   * another has.
   */
  public boolean claimChoice(Runnable operation) {
    if (choosing) {
      waitingOperations = waitingOperations.isEmpty() ? new ArrayList<>() : waitingOperations;
      waitingOperations.add(operation);
      return false;
    }
    choosing = true;
    return true;
  }

  public void setTimestamp(long chosenTimestamp) {
    timestamp = chosenTimestamp;
    waitingOperations.forEach(Runnable::run);
    waitingOperations = List.of();
  }

  /** Returns the timestamp to a request that did not choose it, and so makes it final. */
  public long shareTimestamp() {
    isShared = true;
    return timestamp;
  }

  /**
   * Discards the timestamp and all that depends on it, so that the request that chose it can choose
   * again. Returns false if another request has used it.
   */
  public boolean tryResetTimestamp() {
    if (isShared) {
      return false;
    }
    timestamp = 0;
    if (scans != null) {
      scans.reset();
    }
    return true;
  }

  /**
   * Releases the pins and the lease of the transaction {@code txnId}, which has ended with {@code
   * finalReply}.
   */
  public void release(Loop loop, TxnId txnId, Reply finalReply, boolean isSessionClosed) {
    if (scans != null) {
      scans.release(loop, txnId, finalReply, isSessionClosed);
    }
  }
}
