package io.probekv.core.txn;

import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt of a {@link TxnRequest.Execute}.
 *
 * <p>It commits the operations together with their record, on condition that the idempotency key is
 * absent. If any condition fails, a second transaction locks that key, and returns the outcome that
 * it holds or stores the decline. Every reply is therefore the stored outcome.
 */
final class Execution {
  private final ClientSession session;
  private final Loop loop;
  private final long requestId;
  private final TxnRequest.Execute request;
  private final byte[] digest;
  private final Condition recordAbsent;
  private final long startMs;

  Execution(
      ClientSession session, Loop loop, long requestId, TxnRequest.Execute request, byte[] digest) {
    this.session = session;
    this.loop = loop;
    this.requestId = requestId;
    this.request = request;
    this.digest = digest;
    recordAbsent = new Condition.Absent(request.idempotencyKey());
    startMs = loop.getMonotonicMs();
  }

  void start() {
    WriteBuffer buffer = new WriteBuffer();
    try {
      buffer.append(recordAbsent);
      buffer.append(createWrite(IdempotencyRecord.ofCommit(digest)));
      request.operations().forEach(buffer::append);
    } catch (RequestException e) {
      onCommitReply(new Reply.Failure(e.getCode(), e.getMessage(), request.begin().age(), null));
      return;
    }
    submitStep(
        new TxnRequest.Commit(
            request.handle(), request.begin(), buffer.getWrites(), buffer.getConditions()),
        this::onCommitReply);
  }

  private void onCommitReply(Reply reply) {
    if (reply instanceof Reply.Failure decline && decline.code() == ErrorCode.CONDITION_FAILED) {
      TxnOptions options =
          request.begin().createFollowUp(decline.age(), loop.getMonotonicMs() - startMs);
      submitStep(
          new TxnRequest.Read(request.handle(), options, true, List.of(request.idempotencyKey())),
          read -> {
            if (read instanceof TxnReply.Values values) {
              onRecordRead(values, decline);
            } else {
              sendReply(read);
            }
          });
    } else {
      sendReply(reply);
    }
  }

  private void onRecordRead(TxnReply.Values values, Reply.Failure decline) {
    byte[] value = values.values().get(0);
    if (value != null) {
      commitAndReply(List.of(), decodeOutcome(value, values.getKind(0)));
    } else if (decline.message().equals(recordAbsent.findViolation(new byte[0]))) {
      commitAndReply(
          List.of(),
          new Reply.Failure(
              ErrorCode.ABORTED,
              "the record of " + request.idempotencyKey() + " was removed during the request",
              decline.age(),
              null));
    } else {
      byte[] message = decline.message().getBytes(StandardCharsets.UTF_8);
      commitAndReply(
          List.of(
              createWrite(
                  new IdempotencyRecord(
                      digest, IdempotencyRecord.ResultType.CONDITION_FAILED, message))),
          decline);
    }
  }

  private Reply decodeOutcome(byte[] value, ValueKind kind) {
    try {
      IdempotencyRecord record =
          IdempotencyRecord.decodeRecord(request.idempotencyKey(), value, kind, digest);
      return record.type() == IdempotencyRecord.ResultType.CONDITION_FAILED
          ? Reply.Failure.of(ErrorCode.CONDITION_FAILED, record.getPayloadText())
          : CoordinatorOperation.OK;
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
  }

  /** Replies with {@code outcome} once the commit has validated the read of the record. */
  private void commitAndReply(List<Write> writes, Reply outcome) {
    submitStep(
        new TxnRequest.Commit(request.handle(), null, writes),
        reply -> sendReply(reply instanceof Reply.Ok ? outcome : reply));
  }

  private Write createWrite(IdempotencyRecord record) {
    return record.toWrite(request.idempotencyKey(), request.recordTtlMs());
  }

  private void submitStep(TxnRequest step, Consumer<Reply> onReply) {
    session.handleRequest(requestId, step, (unused, reply) -> onReply.accept(reply));
  }

  private void sendReply(Reply reply) {
    session.sendReply(requestId, reply);
  }
}
