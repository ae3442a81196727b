package io.probekv.core.txn.state;

import io.probekv.core.flow.Costs;
import io.probekv.core.txn.context.BulkQueue;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.LockIntent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unanswered client request, as its transaction sees it: its memory and its callbacks. */
public abstract class PendingRequest implements BulkQueue.Task {
  protected final long requestId;

  /** The {@link Costs cost} of the request. */
  private final long costBytes;

  /** The cost of the request and of the responses so far. */
  private long heldBytes;

  /** The next request in its {@link RequestQueue}. */
  @Nullable PendingRequest next;

  protected PendingRequest(long requestId, long payloadBytes) {
    this.requestId = requestId;
    costBytes = Costs.BASE_BYTES + payloadBytes;
  }

  public final long getRequestId() {
    return requestId;
  }

  @Override
  public final long getCostBytes() {
    return costBytes;
  }

  public final boolean isBulk() {
    return costBytes >= Costs.BULK_BYTES;
  }

  public final long getHeldBytes() {
    return heldBytes;
  }

  public final void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
  }

  /** Takes a response that is neither a redirect nor an unhandled rejection. */
  public abstract void handleResponse(
      ShardCall call, int senderId, CoordinatorMessage.Response response);

  /** Returns whether {@code rejection} goes to {@link #handleResponse} instead of aborting. */
  public boolean handlesRejection(CoordinatorMessage.Rejected rejection) {
    return false;
  }

  /** Loads what a response needs into the CPU's cache, and returns a meaningless sum. */
  public int prefetchFields() {
    return (int) heldBytes;
  }

  /** Returns the locks that it needs, but has not requested from their shards. */
  public List<LockIntent> listIntents() {
    return List.of();
  }

  /** Called periodically on a transaction's oldest request. */
  public void checkProgress() {}
}
