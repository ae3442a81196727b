package io.probekv.core.txn;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.StoredOutcomes;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RecordDeadline;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a {@link TxnRequest.Execute}.
 *
 * <p>It commits the operations together with their record, on condition that the idempotency key is
 * absent. If any condition fails, a second transaction locks that key, and returns the outcome that
 * it holds or stores the decline. Every reply is therefore the stored outcome.
 *
 * <p>If the record expires, the attempt has a deadline, which another server's clock cannot judge.
 * It then locks the key first, and checks the deadline on this server's clock when that read
 * returns. A commit needs that lock, however late it arrives. Shards check the deadline too, since
 * a suspended machine's clock stands still. See
 * journal/bugs/deadline-with-unsynchronized-clocks.md.
 */
final class Execution {
  private static final int RECORD_READ_TIMEOUT_MS = 1_000;

  /** The part of {@link RecordDeadline#CLOCK_MARGIN_MS} that the reply to a read may take. */
  private static final int MAX_REPLY_DELAY_MS = 100;

  private final ClientSession session;
  private final Loop loop;
  private final long requestId;
  private final TxnRequest.Execute request;
  private final byte[] operationDigest;
  private final Condition recordAbsent;
  private final long startMs;
  private final long deadlineTimestamp;
  private final long minRecordTtlMs;

  /** Whether the latest commit of the operations included {@link #recordAbsent}. */
  private boolean hasRecordCondition;

  Execution(
      ClientSession session,
      Loop loop,
      long requestId,
      TxnRequest.Execute request,
      byte[] operationDigest,
      long unreadMs) {
    this.session = session;
    this.loop = loop;
    this.requestId = requestId;
    this.request = request;
    this.operationDigest = operationDigest;
    recordAbsent = new Condition.Absent(request.idempotencyKey());
    startMs = loop.getMonotonicMs();
    // The window and unreadMs count from the time that the loop has cached for this turn.
    long turnTimestamp = session.readClusterTime() - loop.measureTurnMicros();
    CommitWindow window =
        ImplicitWindows.isWindowMissing(request)
            ? ImplicitWindows.createWindow(request, turnTimestamp, unreadMs)
            : request.window();
    deadlineTimestamp = window == null ? 0 : computeDeadline(window, turnTimestamp);
    minRecordTtlMs = window == null ? 0 : window.minRecordTtlMs();
  }

  private static long computeDeadline(CommitWindow window, long nowTimestamp) {
    long sendTimestamp = window.sendTimestamp() == 0 ? nowTimestamp : window.sendTimestamp();
    return Math.max(1, sendTimestamp + window.maxDelayMs() * 1000);
  }

  void start() {
    if (ImplicitWindows.needsAge(request)) {
      session.sendReply(requestId, ImplicitWindows.assignAge(session.readClusterTime()));
    } else if (deadlineTimestamp == 0) {
      commitOperations(/* isRecordLocked= */ false);
    } else if (getRemainingMs() > 0) {
      lockRecord(request.begin().withoutUncommittedReads().limitTimeout(getRemainingMs()), null);
    } else {
      reportStoredOutcomeOr(createDeadlineFailure());
    }
  }

  /** Returns the time until the commit's deadline. */
  private long getRemainingMs() {
    return deadlineTimestamp == 0
        ? Long.MAX_VALUE
        : (deadlineTimestamp - session.readClusterTime()) / 1000;
  }

  private Reply.Failure createDeadlineFailure() {
    // A client that sends no window would report this copy's failure as the request's. If its
    // caller passes the failure's age to a later call, that call needs a window of its own.
    boolean isWindowMissing = ImplicitWindows.isWindowMissing(request);
    return new Reply.Failure(
        isWindowMissing ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
        IdempotencyRecord.MAY_HAVE_EXPIRED,
        isWindowMissing ? session.readClusterTime() : request.begin().age(),
        null);
  }

  /** Reads the record without a lock. A retry could be blocked again, or follow its expiry. */
  private void reportStoredOutcomeOr(Reply.Failure failure) {
    Key key = request.idempotencyKey();
    TxnOptions options =
        request
            .begin()
            .createFollowUp(0, loop.getMonotonicMs() - startMs)
            .limitTimeout(RECORD_READ_TIMEOUT_MS);
    long maxReadMs = loop.getMonotonicMs() + MAX_REPLY_DELAY_MS;
    submitStep(
        new TxnRequest.Get(List.of(key), options.timeoutMs()),
        reply -> {
          if (!(reply instanceof TxnReply.Values stored) || stored.values().get(0) == null) {
            sendReply(failure);
          } else if (outlivesEarlierAttempts(stored.getTtlMs(0), maxReadMs)) {
            sendReply(
                decodeOutcome(Objects.requireNonNull(stored.values().get(0)), stored.getKind(0)));
          } else if (ImplicitWindows.isWindowMissing(request)) {
            // Its client would report the failure, although another copy has an outcome.
            sendReply(
                new Reply.Failure(
                    ErrorCode.OUTCOME_UNKNOWN, failure.message(), failure.age(), null));
          } else {
            sendReply(failure);
          }
        });
  }

  /** A shard may have read {@code ttlMs} long before its reply came, at {@code maxReadMs}. */
  private boolean outlivesEarlierAttempts(long ttlMs, long maxReadMs) {
    long readMs = Math.min(loop.getMonotonicMs(), maxReadMs);
    return ttlMs == 0 || ttlMs >= minRecordTtlMs - (readMs - startMs);
  }

  private Reply decodeOutcome(byte[] value, ValueKind kind) {
    return StoredOutcomes.decodeOutcome(
        request.idempotencyKey(), value, kind, operationDigest, request.requestDigest());
  }

  private void commitOperations(boolean isRecordLocked) {
    hasRecordCondition = !isRecordLocked;
    WriteBuffer buffer = new WriteBuffer();
    try {
      if (hasRecordCondition) {
        buffer.append(recordAbsent);
      }
      buffer.append(createWrite(/* declineMessage= */ null));
      request.operations().forEach(buffer::append);
    } catch (RequestException e) {
      var failure = new Reply.Failure(e.getCode(), e.getMessage(), request.begin().age(), null);
      if (!isRecordLocked) {
        onCommitReply(failure);
      } else if (failure.code() == ErrorCode.CONDITION_FAILED) {
        storeDecline(failure);
      } else {
        commitAndReply(List.of(), failure);
      }
      return;
    }
    submitCommit(
        new TxnRequest.Commit(
            request.handle(),
            isRecordLocked ? null : request.begin(),
            buffer.getWrites(),
            buffer.getConditions()),
        reply -> onCommitReply(reply.restoreOperation(buffer)));
  }

  private void onCommitReply(Reply reply) {
    if (reply instanceof Reply.Failure decline && decline.code() == ErrorCode.CONDITION_FAILED) {
      lockRecord(
          request.begin().createFollowUp(decline.age(), loop.getMonotonicMs() - startMs), decline);
    } else {
      reportResult(reply);
    }
  }

  /** Reports {@code reply}, or the stored outcome if it is a failure to get a lock in time. */
  private void reportResult(Reply reply) {
    if (!(reply instanceof Reply.Failure failure)) {
      sendReply(reply);
    } else if (failure.code() == ErrorCode.TXN_TIMEOUT && getRemainingMs() <= 0) {
      reportStoredOutcomeOr(createDeadlineFailure());
    } else {
      switch (failure.code()) {
        case LOCK_TIMEOUT, DEADLOCK, ABORTED -> reportStoredOutcomeOr(failure);
        default -> sendReply(failure);
      }
    }
  }

  /** {@code decline} is null before the first commit of the operations. */
  private void lockRecord(TxnOptions options, Reply.@Nullable Failure decline) {
    long maxReadMs = loop.getMonotonicMs() + MAX_REPLY_DELAY_MS;
    submitStep(
        new TxnRequest.Read(request.handle(), options, true, List.of(request.idempotencyKey())),
        read -> {
          if (read instanceof TxnReply.Values values) {
            onRecordRead(values, maxReadMs, decline);
          } else {
            reportResult(read);
          }
        });
  }

  private void onRecordRead(
      TxnReply.Values values, long maxReadMs, Reply.@Nullable Failure decline) {
    byte[] value = values.values().get(0);
    if (value != null) {
      reportStoredValue(value, values.getKind(0), values.getTtlMs(0), maxReadMs);
    } else if (getRemainingMs() <= 0) {
      commitAndReply(List.of(), createDeadlineFailure());
    } else if (decline == null) {
      commitOperations(/* isRecordLocked= */ true);
    } else if (hasRecordCondition
        && decline.message().equals(recordAbsent.findViolation(new byte[0]))) {
      // Either the record has just been removed, or the key of a false condition prints like it.
      commitOperations(/* isRecordLocked= */ true);
    } else {
      storeDecline(decline);
    }
  }

  private void storeDecline(Reply.Failure decline) {
    commitAndReply(List.of(createWrite(decline.message())), decline);
  }

  /** The reply stays true only if the value outlives every attempt that can still commit. */
  private void reportStoredValue(byte[] value, ValueKind kind, long ttlMs, long maxReadMs) {
    Key key = request.idempotencyKey();
    Reply outcome = decodeOutcome(value, kind);
    if (outlivesEarlierAttempts(ttlMs, maxReadMs)) {
      commitAndReply(List.of(), outcome);
    } else if (outcome instanceof Reply.Failure failure && kind != ValueKind.RECORD) {
      commitAndReply(List.of(), Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, failure.message()));
    } else {
      commitAndReply(List.of(new Write.Put(key, value, minRecordTtlMs, kind)), outcome);
    }
  }

  /** Replies with {@code outcome} once the commit has validated the read of the record. */
  private void commitAndReply(List<Write> writes, Reply outcome) {
    submitCommit(
        new TxnRequest.Commit(request.handle(), null, writes),
        reply -> reportResult(reply instanceof Reply.Ok ? outcome : reply));
  }

  private Write createWrite(@Nullable String declineMessage) {
    IdempotencyRecord record =
        StoredOutcomes.createRecord(operationDigest, request.requestDigest(), declineMessage);
    long ttlMs = request.recordTtlMs();
    return record.toWrite(
        request.idempotencyKey(), ttlMs <= 0 ? ttlMs : Math.max(ttlMs, minRecordTtlMs));
  }

  private void submitCommit(TxnRequest.Commit commit, Consumer<Reply> onReply) {
    session.startCommit(
        requestId, commit, deadlineTimestamp, (unused, reply) -> onReply.accept(reply));
  }

  private void submitStep(TxnRequest step, Consumer<Reply> onReply) {
    session.handleRequest(requestId, step, (unused, reply) -> onReply.accept(reply));
  }

  private void sendReply(Reply reply) {
    session.sendReply(
        requestId,
        reply instanceof Reply.Failure failure && ImplicitWindows.isWindowMissing(request)
            ? ImplicitWindows.unmarkAge(failure)
            : reply);
  }
}
