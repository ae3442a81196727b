package io.probekv.resp.attempt;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt at this loop's coordinator. */
public interface CoordinatorAccess {
  /** The handle of the attempt in its requests. */
  long HANDLE = 1;

  /** Creates attempts that have the permissions of a client. */
  interface Factory {
    CoordinatorAccess createAttempt(ClientIdentity client);

    /** See {@link io.probekv.core.txn.Coordinator#tryRefuseStart}. */
    Reply.@Nullable Failure tryRefuseStart(int timeoutMs);

    /**
     * Returns the age of a new transaction, or 0 if {@link #tryRefuseStart} refuses all because the
     * server has not started.
     */
    long allocateAge();

    /** Returns whether a server of cluster version 2 may be running. */
    default boolean mayHaveVersion2Servers() {
      return false;
    }

    /** Returns false while the server has no coordinator. */
    default boolean isStarted() {
      return true;
    }
  }

  /**
   * Sends {@code request} while no other is pending. {@code callback} runs once, after this call.
   */
  void sendRequest(TxnRequest request, Consumer<Reply> callback);

  /** Leaves its duration to the command that it is a part of. */
  void omitDuration();

  /** Audits no denial, because its commands then run again separately. */
  default void omitDenialEvent() {}

  /**
   * Lets the page of a user with key patterns end at another user's key from the monotonic time
   * {@code deadlineMs} on. The client must never receive that page's cursor.
   */
  default void setPageDeadline(long deadlineMs) {}

  /** Makes its reads, whose keys must be distinct, return only the start of each value. */
  void truncateValues();

  /** Reverses {@link #truncateValues} for later reads. */
  void readWholeValues();

  /** Returns the time between the first and the latest report of its lock waits. */
  long getLockWaitSpanMs();

  /** Makes its locking reads of {@code key} see every acknowledged commit. */
  void requireCurrentValue(Key key);

  /** Ends the attempt. The reply of a pending commit tells whether it was cancelled. */
  void sendRollback();

  /** Returns whether the attempt has begun and not ended. */
  boolean isOpen();

  /** Returns whether the pending request is in a lock queue. That may be known 350 ms late. */
  boolean isQueuedForLock();

  /** Returns whether another transaction has waited for a lock of the attempt. */
  boolean hasBlockedOthers();
}
