package io.probekv.resp.command;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.feed.FeedRead;
import io.probekv.resp.scan.KeyScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work that produces the reply to one command. */
public sealed interface Job {
  /** A command that needs no data. */
  record Immediate(RespValue reply) implements Job {}

  /** A plain command on keys. */
  record Plain(ClientIdentity client, DataCommand command) implements Job {}

  /** The {@code EXEC} of a {@code MULTI} block, which retains {@code sizeBytes}. */
  record Block(ClientIdentity client, List<DataCommand> commands, long sizeBytes) implements Job {}

  /** The plain {@code SCAN}. */
  record Scan(ClientIdentity client, KeyScan scan) implements Job {}

  /** {@code FEED.READ}. */
  record ReadFeed(ClientIdentity client, FeedRead read) implements Job {}

  /** {@code TXN.BEGIN}. */
  record Begin(ClientIdentity client, BeginOptions options) implements Job {}

  /**
   * {@code TXN.EXEC}.
   *
   * @param client has the command's label as its name
   * @param timeoutMs from the command's arrival, or 0 if it set none
   * @param digest empty without {@code DIGEST}
   * @param result null without {@code RESULT}
   */
  record Execute(
      ClientIdentity client,
      Key idempotencyKey,
      RecordLifetime lifetime,
      int timeoutMs,
      byte[] digest,
      byte @Nullable [] result,
      String traceId,
      List<Operation> operations)
      implements Job {}

  /**
   * A command with a token.
   *
   * @param syntaxError if present, the reply; {@code step} is then a rollback. With a commit, it is
   *     the cause of a rollback that precedes the commit.
   * @param recordKey the idempotency key that a commit or decline writes, if it is known
   */
  record Step(
      ClientIdentity client,
      TxnToken token,
      TokenMessage.Step step,
      Reply.@Nullable Failure syntaxError,
      @Nullable Key recordKey)
      implements Job {
    public Step(
        ClientIdentity client,
        TxnToken token,
        TokenMessage.Step step,
        Reply.@Nullable Failure syntaxError) {
      this(client, token, step, syntaxError, null);
    }

    public Step withRecordKey(@Nullable Key key) {
      return new Step(client, token, step, syntaxError, key);
    }
  }
}
