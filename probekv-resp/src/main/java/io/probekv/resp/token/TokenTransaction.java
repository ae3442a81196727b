package io.probekv.resp.token;

import static io.probekv.resp.attempt.CoordinatorAccess.HANDLE;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.retry.RecordDeadline;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.command.BeginOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open transaction at the loop that owns its token.
 *
 * <p>Steps run one at a time in the order of their arrival, except that a rollback interrupts the
 * running one. The steps that remain at the end are answered from the {@link TokenOutcome}, so a
 * commit that is resent while the first is in flight gets the first one's result.
 */
final class TokenTransaction {
  private record Call(TokenMessage.Step step, Consumer<Reply> callback, long chargedBytes) {}

  final String user;

  /** The connection that carried the latest command. */
  long connectionId;

  private final CoordinatorAccess coordinator;
  private final Loop loop;
  private final long beginMs;
  private final MemoryBudget memory;
  private final BeginOptions options;
  private final Consumer<TokenOutcome> onEnd;

  /** The first call is running. */
  private final ArrayDeque<Call> calls = new ArrayDeque<>(2);

  private Reply.@Nullable Failure rollbackCause;
  private @Nullable WriteBuffer sentBuffer;
  private @Nullable TokenScans scans;

  TokenTransaction(
      CoordinatorAccess coordinator,
      Loop loop,
      String user,
      BeginOptions options,
      Consumer<TokenOutcome> onEnd) {
    this.coordinator = coordinator;
    this.user = user;
    this.loop = loop;
    beginMs = loop.getMonotonicMs();
    memory = loop.getMemory();
    this.options = options.withoutFirstRead();
    this.onEnd = onEnd;
  }

  /** Checks the idempotency key, and answers with the values of the first read. */
  void begin(TokenMessage.Read read, long commandAgeMs, Consumer<Reply> callback) {
    calls.add(new Call(read, callback, 0));
    Key idempotencyKey = options.idempotencyKey();
    if (idempotencyKey == null) {
      sendRead(options.attemptOptions(), read);
      return;
    }
    List<Key> lockedKeys = new ArrayList<>(read.exclusive() ? read.keys() : List.of());
    int recordIndex = lockedKeys.size();
    lockedKeys.add(idempotencyKey);
    coordinator.requireCurrentValue(idempotencyKey);
    sendRequest(
        new TxnRequest.Read(HANDLE, options.attemptOptions(), true, lockedKeys),
        reply -> {
          TxnReply.Values result = (TxnReply.Values) reply;
          byte[] record = result.values().get(recordIndex);
          if (record != null) {
            Reply.Failure failure =
                describeRecord(idempotencyKey, record, result.getKind(recordIndex));
            validateReads(() -> fail(failure));
          } else if (isPastRecordDeadline(commandAgeMs)) {
            fail(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, IdempotencyRecord.MAY_HAVE_EXPIRED));
          } else if (recordIndex < read.keys().size()) {
            sendRead(null, read);
          } else {
            completeCall(
                new TxnReply.Values(
                    result.values().subList(0, recordIndex), 0, false, result.kinds()));
          }
        });
  }

  /** Returns whether another copy's record may have expired while the first read waited. */
  private boolean isPastRecordDeadline(long commandAgeMs) {
    return options.recordTtlMs() > 0
        && commandAgeMs + loop.readMonotonicMicros() / 1000 - beginMs
            >= RecordDeadline.computeWindowMs(options.recordTtlMs(), 0);
  }

  void submitStep(TokenMessage.Step step, Consumer<Reply> callback) {
    boolean isIdle = calls.isEmpty();
    if (step instanceof TokenMessage.Rollback rollback
        && rollback.isOnlyForBlocker()
        && !(isIdle && coordinator.hasBlockedOthers())) {
      callback.accept(Reply.Failure.of(ErrorCode.ERR, "the transaction is not an idle blocker"));
      return;
    }
    // A queued step outlives its connection, and that connection's charge.
    long chargedBytes = isIdle ? 0 : estimateHeapBytes(step);
    String refusal = chargedBytes == 0 ? null : memory.findRefusal(0, chargedBytes);
    if (refusal != null) {
      refuseStep("the token's server " + refusal, callback);
      return;
    }
    memory.chargeBytes(chargedBytes);
    calls.add(new Call(step, callback, chargedBytes));
    if (step instanceof TokenMessage.Rollback rollback) {
      rollbackCause = rollbackCause == null ? rollback.cause() : rollbackCause;
      if (isIdle) {
        fail(rollbackCause);
      } else {
        interruptStep();
      }
    } else if (isIdle) {
      runStep(step);
    }
  }

  /** Ends the transaction if the coordinator has aborted it while no request was pending. */
  void checkOpen() {
    if (calls.isEmpty() && !coordinator.isOpen()) {
      submitStep(new TokenMessage.Read(false, List.of()), failure -> {});
    }
  }

  @Nullable Key getIdempotencyKey() {
    return options.idempotencyKey();
  }

  boolean isIdleLockHolder() {
    return calls.isEmpty() && coordinator.isOpen() && !options.attemptOptions().readOnly();
  }

  boolean isQueuedForLock() {
    return coordinator.isQueuedForLock();
  }

  /** Answers a step that cannot be queued, and ends the transaction unless it may be committing. */
  private void refuseStep(String reason, Consumer<Reply> callback) {
    if (calls.stream().anyMatch(call -> call.step() instanceof TokenMessage.Commit)) {
      callback.accept(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, reason));
      return;
    }
    rollbackCause =
        rollbackCause == null ? Reply.Failure.of(ErrorCode.OVERLOADED, reason) : rollbackCause;
    interruptStep();
    callback.accept(rollbackCause);
  }

  private void interruptStep() {
    if (scans != null) {
      scans.cancelRetries();
    }
    coordinator.sendRollback();
  }

  /** Returns 0 for a rollback, which is never refused. */
  private static long estimateHeapBytes(TokenMessage.Step step) {
    if (step instanceof TokenMessage.Read read) {
      return Costs.BASE_BYTES + Costs.estimateKeys(read.keys());
    }
    if (step instanceof TokenMessage.Commit commit) {
      return Costs.BASE_BYTES + Costs.estimateOperations(commit.operations());
    }
    if (step instanceof TokenMessage.Scan scan) {
      return Costs.BASE_BYTES + scan.cursor().length;
    }
    return step instanceof TokenMessage.Rollback ? 0 : Costs.BASE_BYTES;
  }

  private void runStep(TokenMessage.Step step) {
    if (step instanceof TokenMessage.Read read) {
      sendRead(null, read);
    } else if (step instanceof TokenMessage.Scan scan) {
      sendScan(scan);
    } else if (step instanceof TokenMessage.Commit commit) {
      sendCommit(commit);
    } else {
      validateReads(() -> end(new TokenOutcome(user, null, TokenOutcome.NOT_COMMITTED)));
    }
  }

  private void sendRead(@Nullable TxnOptions begin, TokenMessage.Read read) {
    sendRequest(
        new TxnRequest.Read(HANDLE, begin, read.exclusive(), read.keys()), this::completeCall);
  }

  private void sendScan(TokenMessage.Scan scan) {
    if (scans == null) {
      scans = new TokenScans(loop, coordinator, options.attemptOptions(), beginMs);
    }
    TxnRequest.Scan request =
        new TxnRequest.Scan(
            HANDLE, null, scan.prefix(), scan.cursor(), scan.limit(), scan.bounds());
    scans.readPage(request, reply -> handleReply(request, reply, this::completeCall));
  }

  private void sendCommit(TokenMessage.Commit commit) {
    WriteBuffer buffer = new WriteBuffer();
    try {
      commit.operations().forEach(buffer::append);
      Key key = options.idempotencyKey();
      if (key != null) {
        if (buffer.hasWrite(key)) {
          throw new RequestException(
              ErrorCode.ERR, "a transaction cannot write its idempotency key " + key);
        }
        buffer.append(
            IdempotencyRecord.ofCommit(options.digest()).toWrite(key, options.recordTtlMs()));
      }
    } catch (RequestException e) {
      validateReads(() -> fail(Reply.Failure.of(e.getCode(), e.getMessage())));
      return;
    }
    sentBuffer = buffer;
    sendRequest(
        new TxnRequest.Commit(HANDLE, null, buffer.getWrites(), buffer.getConditions()),
        reply -> end(new TokenOutcome(user, null, commit.checksum())));
  }

  /** Ends the attempt without writes. A deposed leader's values fail here. */
  private void validateReads(Runnable onValid) {
    sendRequest(new TxnRequest.Commit(HANDLE, null, List.of()), reply -> onValid.run());
  }

  private void sendRequest(TxnRequest request, Consumer<Reply> onSuccess) {
    coordinator.sendRequest(request, reply -> handleReply(request, reply, onSuccess));
  }

  private void handleReply(TxnRequest request, Reply reply, Consumer<Reply> onSuccess) {
    if ((sentBuffer == null ? reply : reply.restoreOperation(sentBuffer))
        instanceof Reply.Failure failure) {
      boolean isUnknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
      fail(rollbackCause == null || isUnknown ? failure : rollbackCause);
    } else if (rollbackCause == null || request instanceof TxnRequest.Commit) {
      onSuccess.accept(reply);
    } else {
      fail(rollbackCause);
    }
  }

  private void completeCall(Reply reply) {
    Call completed = calls.remove();
    memory.releaseBytes(completed.chargedBytes());
    if (!calls.isEmpty()) {
      runStep(calls.element().step());
    }
    completed.callback().accept(reply);
  }

  private void fail(Reply.Failure failure) {
    coordinator.sendRollback();
    // The message describes a deadlock's cycle, so the outcome need not retain it.
    end(new TokenOutcome(user, Reply.Failure.of(failure.code(), failure.message()), 0));
  }

  private void end(TokenOutcome outcome) {
    onEnd.accept(outcome);
    calls.forEach(call -> memory.releaseBytes(call.chargedBytes()));
    calls.forEach(call -> call.callback().accept(outcome.answerStep(call.step())));
  }

  private Reply.Failure describeRecord(Key key, byte[] value, ValueKind kind) {
    try {
      IdempotencyRecord record = IdempotencyRecord.decodeRecord(key, value, kind, options.digest());
      return record.type() == IdempotencyRecord.ResultType.CONDITION_FAILED
          ? Reply.Failure.of(
              ErrorCode.IDEMPOTENCY_MISMATCH,
              "idempotency key " + key + " holds a declined TXN.EXEC")
          : Reply.Failure.of(
              ErrorCode.DUPLICATE, "idempotency key " + key + " has already committed");
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
  }
}
