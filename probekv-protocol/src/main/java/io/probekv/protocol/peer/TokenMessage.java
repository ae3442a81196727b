package io.probekv.protocol.peer;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between the loop that has a RESP connection, the origin, and the loop that owns a
 * {@link TxnToken}. Tags 220 to 229.
 */
public sealed interface TokenMessage extends PeerMessage {
  /** Returns the index of the receiving loop. */
  int loopIndex();

  @Override
  default int getRoutingKey() {
    return loopIndex();
  }

  /** A command of an open transaction. Repeating one changes nothing. */
  sealed interface Step {}

  /** {@code TXN.GET} or {@code TXN.GETFORUPDATE}. */
  @Tag(0)
  record Read(boolean exclusive, List<Key> keys) implements Step {}

  /** {@code TXN.SCAN}. */
  @Tag(1)
  record Scan(Key prefix, byte[] cursor, int limit, ScanBounds bounds) implements Step {}

  /**
   * {@code TXN.COMMIT}.
   *
   * @param checksum of the command's arguments, which tells a resend from a different commit
   */
  @Tag(2)
  record Commit(List<Operation> operations, @Fixed long checksum) implements Step {}

  /**
   * {@code TXN.DECLINE}: validates the reads, and writes only the idempotency record.
   *
   * @param reason the message that a repeat gets; may be empty
   */
  @Tag(3)
  record Decline(@Since(value = ClusterVersions.THIRD, ignorable = true) String reason)
      implements Step {}

  /**
   * Aborts with {@code cause}, unless the commit can no longer be cancelled.
   *
   * @param isOnlyForBlocker it fails, without an effect, unless the transaction is idle and another
   *     has waited for one of its locks
   */
  @Tag(4)
  record Rollback(
      Reply.Failure cause,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isOnlyForBlocker)
      implements Step {
    public Rollback(Reply.Failure cause) {
      this(cause, false);
    }
  }

  /** Runs {@code step} at the owner. The origin repeats it until it has the reply. */
  @Tag(220)
  record Request(
      int originLoopIndex,
      @Fixed long connectionId,
      @Fixed long callId,
      String user,
      TxnToken token,
      Step step)
      implements TokenMessage {
    @Override
    public int loopIndex() {
      return token.loopIndex();
    }
  }

  /**
   * The {@code reply} to a {@link Request}, or null if the request is still running.
   *
   * @param isOutsideLockQueue the running request waits for no lock. Without it, the origin assumes
   *     that it does.
   */
  @Tag(221)
  record Response(
      int loopIndex,
      @Fixed long callId,
      @Nullable Reply reply,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isOutsideLockQueue)
      implements TokenMessage {
    public Response(int loopIndex, long callId, @Nullable Reply reply) {
      this(loopIndex, callId, reply, false);
    }
  }

  /** Asks the origin for a {@link ConnectionState}. */
  @Tag(222)
  record CheckConnection(int loopIndex, int ownerLoopIndex, @Fixed long connectionId)
      implements TokenMessage {}

  /** Answers {@link CheckConnection}. It is also sent when the connection closes. */
  @Tag(223)
  record ConnectionState(int loopIndex, @Fixed long connectionId, boolean isOpen)
      implements TokenMessage {}
}
