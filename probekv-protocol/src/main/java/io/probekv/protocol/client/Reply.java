package io.probekv.protocol.client;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Any request may be answered with {@link Failure}. */
public sealed interface Reply
    permits Reply.Ok, Reply.Failure, TxnReply, ClusterReply, InspectReply {
  Codec<Reply> CODEC = Codec.of(Reply.class);

  /** Success without a result. */
  @Tag(0)
  record Ok() implements Reply {}

  /**
   * A failure. It ends the transaction, and all of its pending requests get the same one.
   *
   * @param age what a retry passes in {@link TxnOptions#age()}; 0 outside a transaction
   * @param cycle present exactly when the code is {@code DEADLOCK}
   */
  @Tag(1)
  record Failure(ErrorCode code, String message, long age, @Nullable DeadlockCycle cycle)
      implements Reply {
    public static Failure of(ErrorCode code, String message) {
      return new Failure(code, message, 0, null);
    }
  }
}
