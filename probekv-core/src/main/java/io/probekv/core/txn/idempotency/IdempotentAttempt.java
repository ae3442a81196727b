package io.probekv.core.txn.idempotency;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt of a request with an idempotency key.
 *
 * <p>It commits the operations together with their record, while it holds the record's lock or on
 * condition that the record is absent. If any condition fails, a second transaction locks the
 * record, and returns the outcome that it holds or stores the decline. Every outcome that the
 * attempt reports is therefore the stored one. See journal/bugs/final-declines.md.
 */
public final class IdempotentAttempt {
  private static final int RECORD_READ_TIMEOUT_MS = 1_000;

  /** The part of the clock margin in {@link RecordTerms#minTtlMs} that a read's reply may take. */
  private static final int MAX_REPLY_DELAY_MS = 100;

  /** Connects the attempt to its coordinator and its client. */
  public interface Host {
    /** Sends {@code request} to the coordinator. {@code callback} runs once. */
    void sendRequest(TxnRequest request, Consumer<Reply> callback);

    /** Returns whether the call's window has ended, so that an absent record proves nothing. */
    boolean isPastWindow();

    /** Receives the request's outcome, or the failure of this attempt. */
    void reportResult(Reply result);
  }

  private final Loop loop;
  private final Host host;
  private final long handle;
  private final TxnOptions options;
  private final RecordTerms terms;
  private final long startMicros;

  public IdempotentAttempt(
      Loop loop, Host host, long handle, TxnOptions options, RecordTerms terms) {
    this.loop = loop;
    this.host = host;
    this.handle = handle;
    this.options = options;
    this.terms = terms;
    startMicros = loop.getMonotonicMicros();
  }

  /** Returns the failure of an attempt that came after its window. */
  public Reply.Failure createLateRefusal() {
    return Reply.Failure.ofLateRefusal(options.age());
  }

  /** Commits {@code operations}, and begins the attempt with that unless {@code isRecordLocked}. */
  public void commitOperations(List<Operation> operations, boolean isRecordLocked) {
    WriteBuffer buffer = new WriteBuffer();
    try {
      if (!isRecordLocked) {
        buffer.append(new Condition.Absent(terms.key()));
      }
      buffer.append(terms.createWrite(/* declineMessage= */ null));
      buffer.appendAll(operations);
    } catch (RequestException e) {
      var failure = new Reply.Failure(e.getCode(), e.getMessage(), options.age(), null);
      if (!isRecordLocked) {
        handleCommitReply(failure, failure, operations, false);
      } else if (failure.code() == ErrorCode.CONDITION_FAILED) {
        storeDecline(failure.message(), failure);
      } else {
        commitAndReport(List.of(), failure);
      }
      return;
    }
    host.sendRequest(
        new TxnRequest.Commit(
            handle, isRecordLocked ? null : options, buffer.getWrites(), buffer.getConditions()),
        reply ->
            handleCommitReply(
                reply, reply.restoreOperation(buffer, operations), operations, isRecordLocked));
  }

  /** Stores a decline with {@code message} in the locked record, and then reports {@code reply}. */
  public void storeDecline(String message, Reply reply) {
    commitAndReport(List.of(terms.createWrite(message)), reply);
  }

  /**
   * Reads the record without a lock. {@code callback} gets its outcome, or else {@code failure}.
   */
  public void readOutcome(Reply.Failure failure, Consumer<Reply> callback) {
    int timeoutMs = createFollowUp(0).limitTimeout(RECORD_READ_TIMEOUT_MS).timeoutMs();
    long sentMs = loop.getMonotonicMs();
    host.sendRequest(
        new TxnRequest.Get(List.of(terms.key()), timeoutMs),
        reply -> {
          Reply outcome = failure;
          if (reply instanceof TxnReply.Values stored) {
            byte[] value = stored.values().get(0);
            if (value != null && outlivesCopies(stored.getTtlMs(0), sentMs)) {
              outcome = terms.decodeOutcome(value, stored.getKind(0));
            }
          }
          callback.accept(outcome);
        });
  }

  /** {@code restored} is {@code reply} in terms of the {@code operations}. */
  private void handleCommitReply(
      Reply reply, Reply restored, List<Operation> operations, boolean wasRecordLocked) {
    if (!(reply instanceof Reply.Failure decline && decline.code() == ErrorCode.CONDITION_FAILED)) {
      host.reportResult(reply);
      return;
    }
    // Either the record has just been removed, or the key of a false condition prints like it.
    boolean namesRecord =
        !wasRecordLocked
            && decline
                .message()
                .equals(new Condition.Absent(terms.key()).findViolation(new byte[0]));
    lockRecord(
        createFollowUp(decline.age()),
        List.of(),
        values -> {
          if (namesRecord) {
            commitOperations(operations, /* isRecordLocked= */ true);
          } else {
            storeDecline(((Reply.Failure) restored).message(), restored);
          }
        });
  }

  private TxnOptions createFollowUp(long age) {
    return options.createFollowUp(age, (loop.getMonotonicMicros() - startMicros) / 1000);
  }

  /**
   * Begins a transaction by locking {@code otherKeys} and the record. If there is no record, {@code
   * onAbsent} gets the values, of which the record's is the last.
   */
  public void lockRecord(
      TxnOptions begin, List<Key> otherKeys, Consumer<TxnReply.Values> onAbsent) {
    List<Key> keys = new ArrayList<>(otherKeys);
    keys.add(terms.key());
    int index = otherKeys.size();
    long sentMs = loop.getMonotonicMs();
    host.sendRequest(
        new TxnRequest.Read(handle, begin, true, keys),
        reply -> {
          if (!(reply instanceof TxnReply.Values values)) {
            host.reportResult(reply);
            return;
          }
          byte[] value = values.values().get(index);
          if (value != null) {
            reportStoredValue(value, values.getKind(index), values.getTtlMs(index), sentMs);
          } else if (host.isPastWindow()) {
            commitAndReport(List.of(), createLateRefusal());
          } else {
            onAbsent.accept(values);
          }
        });
  }

  /** The reply stays true only if the value outlives every copy that can still commit. */
  private void reportStoredValue(byte[] value, ValueKind kind, long ttlMs, long sentMs) {
    Reply outcome = terms.decodeOutcome(value, kind);
    if (outlivesCopies(ttlMs, sentMs)) {
      commitAndReport(List.of(), outcome);
    } else if (outcome instanceof Reply.Failure failure && kind != ValueKind.RECORD) {
      commitAndReport(List.of(), Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, failure.message()));
    } else {
      // Its shard extends it to the expiry. A wrong wall clock must not make it shorter.
      Write extension = new Write.Put(terms.key(), value, Math.max(ttlMs, terms.minTtlMs()), kind);
      commitAndReport(List.of(extension), outcome);
    }
  }

  /**
   * A record that a copy with the same expiry wrote always passes. A shard may have read {@code
   * ttlMs} at any time after {@code sentMs}.
   */
  private boolean outlivesCopies(long ttlMs, long sentMs) {
    long readMs = Math.min(loop.getMonotonicMs(), sentMs + MAX_REPLY_DELAY_MS);
    return ttlMs == 0
        || (ttlMs >= terms.minTtlMs() - (readMs - startMicros / 1000)
            && ttlMs * 1000 >= options.expiryTimestamp() - loop.getWallClockMicros());
  }

  /** Reports {@code result} once the commit has validated the read of the record. */
  private void commitAndReport(List<Write> writes, Reply result) {
    host.sendRequest(
        new TxnRequest.Commit(handle, null, writes),
        reply -> host.reportResult(reply instanceof Reply.Ok ? result : reply));
  }
}
