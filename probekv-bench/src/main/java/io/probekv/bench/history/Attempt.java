package io.probekv.bench.history;

import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Printable;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes one plan and records what was sent and received. It does no I/O: the caller sends {@link
 * #getRequest()} and passes the reply to {@link #handleReply} until the attempt is finished. It is
 * never retried.
 */
public final class Attempt {
  /**
   * What the client knows. An attempt is unknown from when its commit is sent until a definite
   * reply arrives.
   */
  public enum Outcome {
    COMMITTED,
    /** {@code CONDITION_FAILED}: its reads are valid, and its writes did not apply. */
    DECLINED,
    ABORTED,
    UNKNOWN
  }

  private final int id;
  private final TransactionPlan plan;
  private final long startMicros;
  private final Map<Key, byte @Nullable []> reads = new LinkedHashMap<>();
  private final Map<Key, Write> writes = new LinkedHashMap<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final Key idempotencyKey;
  private final Attempt original;

  /** This attempt and its resends. */
  private final List<Attempt> sends = new ArrayList<>(1);

  private @Nullable TxnRequest request;
  private int stepIndex;
  private @Nullable Key lastScannedKey;
  private Outcome outcome = Outcome.ABORTED;
  private long endMicros = Long.MAX_VALUE;
  private Reply.@Nullable Failure failure;
  private @Nullable String readAnomaly;

  /** {@code keyOwner} is the attempt whose idempotency key this one uses, or null. */
  Attempt(
      int id,
      TransactionPlan plan,
      KeySpace keySpace,
      @Nullable Attempt keyOwner,
      long startMicros) {
    this.id = id;
    this.plan = plan;
    this.startMicros = startMicros;
    idempotencyKey = keySpace.getIdempotencyKey(keyOwner == null ? id : keyOwner.id);
    original = plan.kind() == Kind.RESEND ? Objects.requireNonNull(keyOwner) : this;
    original.sends.add(this);
    request =
        createRequest(
            new TxnOptions(
                plan.kind() == Kind.READ_ONLY,
                0,
                plan.lockTimeoutMs(),
                getLabel(),
                /* idempotent= */ id % 2 == 0,
                /* readsUncommitted= */ id % 4 != 0,
                plan.timeoutMs()));
  }

  public int getId() {
    return id;
  }

  public String getLabel() {
    return "T" + id;
  }

  public TransactionPlan getPlan() {
    return plan;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  public long getStartMicros() {
    return startMicros;
  }

  public Reply.@Nullable Failure getFailure() {
    return failure;
  }

  public boolean isFinished() {
    return request == null;
  }

  public TxnRequest getRequest() {
    return Objects.requireNonNull(request, "the attempt is finished");
  }

  /** Returns the error code, or else the outcome. */
  public String getResultName() {
    return failure != null
        ? failure.code().name()
        : outcome == Outcome.ABORTED ? "ROLLED_BACK" : outcome.name();
  }

  /**
   * Records the reply to the current request. A lost connection is a failure with {@code
   * OUTCOME_UNKNOWN}.
   */
  public void handleReply(Reply reply, long nowMicros) {
    TxnRequest answered = getRequest();
    request = null;
    if (reply instanceof Reply.Failure received) {
      failure = received;
      if (received.code() == ErrorCode.CONDITION_FAILED) {
        outcome = Outcome.DECLINED;
      } else if (received.code() != ErrorCode.OUTCOME_UNKNOWN) {
        outcome = Outcome.ABORTED;
      }
    } else if (answered instanceof TxnRequest.Read read) {
      recordValues(read.keys(), (TxnReply.Values) reply);
      advanceStep();
    } else if (answered instanceof TxnRequest.Scan scan) {
      recordPage(scan, (TxnReply.Page) reply);
    } else if (answered instanceof TxnRequest.Get get) {
      recordValues(get.keys(), (TxnReply.Values) reply);
      outcome = Outcome.COMMITTED;
    } else if (answered instanceof TxnRequest.Commit || answered instanceof TxnRequest.Execute) {
      outcome = Outcome.COMMITTED;
    }
    if (request == null) {
      endMicros = nowMicros;
    }
  }

  /** Returns the values read; null means that the key was missing. */
  public Map<Key, byte @Nullable []> getReads() {
    return reads;
  }

  /** Returns the writes that it sent. Those of a resend belong to its original. */
  Map<Key, Write> getWrites() {
    return writes;
  }

  List<Condition> getConditions() {
    return conditions;
  }

  List<Operation> listOperations() {
    return Stream.<Operation>concat(writes.values().stream(), conditions.stream()).toList();
  }

  /** Returns the attempt that this one resends, or else this one. */
  Attempt getOriginal() {
    return original;
  }

  boolean isDecided() {
    return outcome == Outcome.COMMITTED || outcome == Outcome.DECLINED;
  }

  /**
   * Returns the first among this attempt and its resends to learn a commit or a decline, or null.
   */
  @Nullable Attempt findFirstDecidedSend() {
    Attempt first = null;
    for (Attempt send : sends) {
      if (send.isDecided() && (first == null || send.endMicros < first.endMicros)) {
        first = send;
      }
    }
    return first;
  }

  /** Returns the outcome that this attempt and its resends show together. */
  Outcome resolveOutcome() {
    Attempt decided = findFirstDecidedSend();
    if (decided != null) {
      return decided.outcome;
    }
    return sends.stream().anyMatch(send -> send.outcome == Outcome.UNKNOWN)
        ? Outcome.UNKNOWN
        : Outcome.ABORTED;
  }

  /** Returns how the attempt's own reads contradicted each other, or null. */
  @Nullable String getReadAnomaly() {
    return readAnomaly;
  }

  boolean isLocking() {
    return plan.kind() == Kind.LOCKING || isOneRequest();
  }

  private boolean isOneRequest() {
    return plan.kind() == Kind.EXECUTE
        || plan.kind() == Kind.RESEND
        || plan.kind() == Kind.KEY_REUSE;
  }

  /** Returns when a commit or a decline was first reported, or {@code Long.MAX_VALUE}. */
  long getAcknowledgedMicros() {
    Attempt decided = findFirstDecidedSend();
    return decided == null ? Long.MAX_VALUE : decided.endMicros;
  }

  private void advanceStep() {
    stepIndex++;
    lastScannedKey = null;
    request = createRequest(null);
  }

  private TxnRequest createRequest(@Nullable TxnOptions begin) {
    if (stepIndex == plan.reads().size()) {
      return createFinalRequest(begin);
    }
    if (plan.reads().get(stepIndex) instanceof TransactionPlan.ScanPrefix scan) {
      return new TxnRequest.Scan(id, begin, scan.prefix(), new byte[0], scan.pageKeys());
    }
    TransactionPlan.ReadKeys step = (TransactionPlan.ReadKeys) plan.reads().get(stepIndex);
    return plan.kind() == Kind.GET
        ? new TxnRequest.Get(step.keys())
        : new TxnRequest.Read(id, begin, step.exclusive(), step.keys());
  }

  private TxnRequest createFinalRequest(@Nullable TxnOptions begin) {
    if (plan.kind() == Kind.ROLLBACK) {
      return new TxnRequest.Rollback(id);
    }
    if (!bufferMutations()) {
      writes.clear();
      conditions.clear();
    }
    outcome = Outcome.UNKNOWN;
    return isOneRequest()
        ? new TxnRequest.Execute(
            id, Objects.requireNonNull(begin), idempotencyKey, 0, original.listOperations())
        : new TxnRequest.Commit(id, begin, List.copyOf(writes.values()), List.copyOf(conditions));
  }

  /** Returns false if the attempt declines, because it would overdraw an account that it read. */
  private boolean bufferMutations() {
    for (TransactionPlan.Mutation mutation : plan.mutations()) {
      if (mutation instanceof TransactionPlan.Append append) {
        writes.put(
            append.key(),
            new Write.Put(append.key(), IdLists.appendId(reads.get(append.key()), id), 0));
      } else if (mutation instanceof TransactionPlan.Adjust adjust) {
        long balance = Decimals.parseLong(reads.get(adjust.key())).orElse(0) + adjust.delta();
        if (balance < 0 && KeyKind.of(adjust.key()) == KeyKind.ACCOUNT) {
          return false;
        }
        writes.put(adjust.key(), new Write.Put(adjust.key(), Decimals.formatLong(balance), 0));
      } else if (mutation instanceof TransactionPlan.BlindWrite blind) {
        writes.put(blind.write().key(), blind.write());
      } else {
        conditions.add(((TransactionPlan.Require) mutation).condition());
      }
    }
    return true;
  }

  private void recordValues(List<Key> keys, TxnReply.Values reply) {
    for (int index = 0; index < keys.size(); index++) {
      recordValue(keys.get(index), reply.values().get(index));
    }
  }

  private void recordValue(Key key, byte @Nullable [] value) {
    if (reads.containsKey(key) && !Arrays.equals(reads.get(key), value)) {
      readAnomaly =
          key
              + " changed from "
              + IdLists.formatValue(reads.get(key))
              + " to "
              + IdLists.formatValue(value);
    }
    reads.put(key, value);
  }

  private void recordPage(TxnRequest.Scan scan, TxnReply.Page page) {
    for (ScanEntry entry : page.entries()) {
      if (!entry.key().startsWith(scan.prefix())
          || (lastScannedKey != null && lastScannedKey.compareTo(entry.key()) >= 0)) {
        readAnomaly =
            "the scan of "
                + scan.prefix()
                + " returned "
                + entry.key()
                + " after "
                + lastScannedKey;
      }
      lastScannedKey = entry.key();
      recordValue(entry.key(), entry.value());
    }
    byte[] cursor = page.nextCursor();
    if (cursor == null) {
      advanceStep();
    } else {
      request = new TxnRequest.Scan(id, null, scan.prefix(), cursor, scan.limit());
    }
  }

  /** Returns the summary of {@link #toString()} followed by every read and write. */
  public String describeOperations() {
    StringBuilder text = new StringBuilder(toString());
    reads.forEach(
        (key, value) ->
            text.append(" read ").append(key).append('=').append(IdLists.formatValue(value)));
    for (Write write : writes.values()) {
      text.append(' ')
          .append(
              write instanceof Write.Put put
                  ? "put " + put.key() + "=" + IdLists.formatValue(put.value())
                  : write);
    }
    conditions.forEach(
        condition ->
            text.append(' ')
                .append(
                    condition instanceof Condition.Equals equals
                        ? "if " + equals.key() + "=" + IdLists.formatValue(equals.value())
                        : condition));
    if (isOneRequest()) {
      text.append(" under ").append(idempotencyKey);
    }
    return failure == null
        ? text.toString()
        : text + " error " + Printable.escapeText(failure.message());
  }

  @Override
  public String toString() {
    return getLabel()
        + "["
        + plan.kind()
        + " "
        + (isFinished() ? getResultName() : "OPEN")
        + " "
        + startMicros
        + ".."
        + (isFinished() ? endMicros : "")
        + " us]";
  }
}
