package io.probekv.resp.token;

import static io.probekv.resp.attempt.CoordinatorAccess.HANDLE;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.idempotency.IdempotentAttempt;
import io.probekv.core.txn.idempotency.RecordTerms;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.command.BeginOptions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  private static final String DEFAULT_DECLINE_REASON = "the request was declined";

  final String user;

  /** The connection that carried the latest command. */
  long connectionId;

  /**
   * Its neighbors among the open transactions of that connection, in the order of their arrival
   * there.
   */
  @Nullable TokenTransaction earlier;

  @Nullable TokenTransaction later;

  private final Supplier<CoordinatorAccess> createAttempt;
  private final Loop loop;
  private final long beginMs;
  private final MemoryBudget memory;
  private final BeginOptions options;
  private final Consumer<TokenOutcome> onEnd;

  /** Null without an idempotency key. */
  private final @Nullable IdempotentAttempt idempotentAttempt;

  /** The first call is running. */
  private final ArrayDeque<Call> calls = new ArrayDeque<>(2);

  private CoordinatorAccess coordinator;
  private Reply.@Nullable Failure rollbackCause;
  private @Nullable TokenScans scans;

  /** If it finds no idempotency record within {@code windowMs}, it gets no token. */
  TokenTransaction(
      Supplier<CoordinatorAccess> createAttempt,
      Loop loop,
      String user,
      BeginOptions options,
      long windowMs,
      Consumer<TokenOutcome> onEnd) {
    this.createAttempt = createAttempt;
    coordinator = createAttempt.get();
    this.user = user;
    this.loop = loop;
    beginMs = loop.getMonotonicMs();
    memory = loop.getMemory();
    this.options = options.withoutFirstRead();
    this.onEnd = onEnd;
    Key key = options.idempotencyKey();
    idempotentAttempt =
        key == null
            ? null
            : new IdempotentAttempt(
                loop,
                new RecordHost(windowMs),
                HANDLE,
                options.attemptOptions(),
                new RecordTerms(
                    IdempotentRequest.ofTransaction(key, options.digest()),
                    options.lifetime().computeStoredTtlMs(),
                    0,
                    Reply.Failure.of(
                        ErrorCode.DUPLICATE, "idempotency key " + key + " has already committed")));
  }

  /** Checks the idempotency key, and answers with the values of the first read. */
  void begin(TokenMessage.Read read, Consumer<Reply> callback) {
    calls.add(new Call(read, callback, 0));
    if (idempotentAttempt == null) {
      sendRead(options.attemptOptions(), read);
      return;
    }
    List<Key> lockedKeys = read.exclusive() ? read.keys() : List.of();
    coordinator.requireCurrentValue(Objects.requireNonNull(options.idempotencyKey()));
    idempotentAttempt.lockRecord(
        options.attemptOptions(),
        lockedKeys,
        values -> {
          if (lockedKeys.size() < read.keys().size()) {
            sendRead(null, read);
          } else {
            completeCall(
                new TxnReply.Values(
                    values.values().subList(0, lockedKeys.size()), 0, false, values.kinds()));
          }
        });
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
    } else if (idempotentAttempt == null) {
      validateReads(this::succeed);
    } else {
      String reason = ((TokenMessage.Decline) step).reason();
      idempotentAttempt.storeDecline(
          reason.isEmpty() ? DEFAULT_DECLINE_REASON : reason, TokenOutcome.OK);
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
    Key key = options.idempotencyKey();
    WriteBuffer buffer = new WriteBuffer();
    try {
      if (idempotentAttempt == null) {
        buffer.appendAll(commit.operations());
      } else if (commit.operations().stream()
          .anyMatch(operation -> operation instanceof Write && operation.key().equals(key))) {
        throw new RequestException(
            ErrorCode.ERR, "a transaction cannot write its idempotency key " + key);
      } else {
        idempotentAttempt.commitOperations(commit.operations(), /* isRecordLocked= */ true);
        return;
      }
    } catch (RequestException e) {
      validateReads(() -> fail(Reply.Failure.of(e.getCode(), e.getMessage())));
      return;
    }
    TxnRequest request =
        new TxnRequest.Commit(HANDLE, null, buffer.getWrites(), buffer.getConditions());
    coordinator.sendRequest(
        request,
        reply ->
            handleReply(
                request, reply.restoreOperation(buffer, commit.operations()), ok -> succeed()));
  }

  /** Ends the attempt without writes. A deposed leader's values fail here. */
  private void validateReads(Runnable onValid) {
    sendRequest(new TxnRequest.Commit(HANDLE, null, List.of()), reply -> onValid.run());
  }

  private void sendRequest(TxnRequest request, Consumer<Reply> onSuccess) {
    coordinator.sendRequest(request, reply -> handleReply(request, reply, onSuccess));
  }

  private void handleReply(TxnRequest request, Reply reply, Consumer<Reply> onSuccess) {
    if (reply instanceof Reply.Failure failure) {
      reportFailure(failure);
    } else if (rollbackCause == null || request instanceof TxnRequest.Commit) {
      onSuccess.accept(reply);
    } else {
      fail(rollbackCause);
    }
  }

  private void reportFailure(Reply.Failure failure) {
    if (failure.isLateRefusal()) {
      // A retry would be refused too, and another copy's record may be gone.
      fail(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, failure.message()));
    } else {
      boolean isUnknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
      fail(rollbackCause == null || isUnknown ? failure : rollbackCause);
    }
  }

  /** Ends the transaction with the success of its running commit or decline. */
  private void succeed() {
    long checksum =
        calls.element().step() instanceof TokenMessage.Commit commit
            ? commit.checksum()
            : TokenOutcome.NOT_COMMITTED;
    end(new TokenOutcome(user, null, checksum));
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
    for (Call call : calls) {
      memory.releaseBytes(call.chargedBytes());
      call.callback().accept(outcome.answerStep(call.step()));
    }
  }

  private final class RecordHost implements IdempotentAttempt.Host {
    private final long windowMs;

    RecordHost(long windowMs) {
      this.windowMs = windowMs;
    }

    @Override
    public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
      if (request instanceof TxnRequest.Commit) {
        coordinator.sendRequest(request, callback);
      } else if (rollbackCause == null) {
        if (isCommitting()) {
          // The commit was declined, and this read begins the transaction that stores that.
          coordinator = createAttempt.get();
        }
        TokenTransaction.this.sendRequest(request, callback);
      } else {
        fail(rollbackCause);
      }
    }

    private boolean isCommitting() {
      return calls.element().step() instanceof TokenMessage.Commit;
    }

    @Override
    public boolean isPastWindow() {
      return loop.readMonotonicMicros() / 1000 - beginMs >= windowMs;
    }

    @Override
    public void reportResult(Reply result) {
      if (!(result instanceof Reply.Failure failure)) {
        succeed();
      } else if (failure.code() == ErrorCode.CONDITION_FAILED) {
        // The decline is stored, even if a rollback has arrived meanwhile.
        fail(failure);
      } else if (isCommitting()
          && (failure.code() == ErrorCode.DUPLICATE
              || failure.code() == ErrorCode.IDEMPOTENCY_MISMATCH)) {
        // Clients expect these codes only from TXN.BEGIN, where their retry gets them.
        fail(
            Reply.Failure.of(
                ErrorCode.ABORTED, "another request came first: " + failure.message()));
      } else {
        reportFailure(failure);
      }
    }
  }
}
