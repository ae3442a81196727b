package io.probekv.core.txn.lifecycle;

import io.probekv.core.deadlock.WaitList;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.UserMetrics;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.SequenceMap;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open transactions of one coordinator: those that are admitted, and those that wait for it.
 */
public final class TransactionTable {
  private static final int MAX_REPORTED_KEYS = 8;

  private final CoordinatorContext context;
  private final StartQueue startQueue;
  private final BatchQueue batchQueue;
  private final UserMetrics userMetrics;
  private final SlowLog slowLog;
  private final SequenceMap<Transaction> admittedBySequence = new SequenceMap<>();
  private final long incarnation;
  private long nextSequence = 1;

  public TransactionTable(CoordinatorContext context) {
    this.context = context;
    startQueue = new StartQueue(context, this::admitTransaction);
    batchQueue = new BatchQueue(context, this::admitTransaction);
    userMetrics = new UserMetrics(context.loop().getMeters());
    slowLog = new SlowLog(context);
    incarnation = context.loop().getRandom().nextLong();
  }

  CoordinatorContext getContext() {
    return context;
  }

  public int getOpenCount() {
    return admittedBySequence.size()
        + startQueue.getQueueLength()
        + batchQueue.getQueuedStartCount();
  }

  BatchQueue getBatchQueue() {
    return batchQueue;
  }

  /** Counts {@code transaction}, which ends with {@code reply}. */
  void recordEnd(Transaction transaction, Reply reply) {
    if (!transaction.getSession().isInternal()) {
      userMetrics.recordAttempt(
          transaction.getSession().getOrigin().user(),
          transaction.getLabel(),
          reply,
          transaction.getElapsedMicros());
      slowLog.recordEnd(transaction, reply);
    }
  }

  int getAdmittedCount() {
    return admittedBySequence.size();
  }

  /** Returns a copy of the admitted transactions, oldest first. */
  public Stream<Transaction> streamAdmitted() {
    return admittedBySequence.listValues().stream();
  }

  /** Returns the sequence of the next transaction that begins. */
  long getNextSequence() {
    return nextSequence;
  }

  /** Lists the admitted transactions that began before the one with {@code endSequence}. */
  List<Transaction> listAdmittedBefore(long endSequence) {
    return admittedBySequence.listValuesBelow(endSequence);
  }

  /** Returns the admitted transaction {@code txnId}, or null. */
  public @Nullable Transaction findTransaction(TxnId txnId) {
    return txnId.incarnation() == incarnation ? admittedBySequence.get(txnId.sequence()) : null;
  }

  /** Returns why a transaction with {@code timeoutMs}, or 0 for none, may not begin, or null. */
  public Reply.@Nullable Failure findRefusal(int timeoutMs) {
    return startQueue.findRefusal(getOpenCount(), timeoutMs);
  }

  public void startDraining(Reply.Failure refusal) {
    startQueue.startDraining(refusal);
    nextSequence = Math.max(nextSequence, TxnId.MIN_DRAIN_SEQUENCE);
  }

  public List<TransactionReport> listOldestTransactions(
      Predicate<TransactionReport> isSelected, int limit) {
    return streamAdmitted()
        .map(TransactionTable::createReport)
        .filter(isSelected)
        .limit(limit)
        .toList();
  }

  public List<SlowAttempt> listSlowAttempts() {
    return slowLog.listAttempts();
  }

  public InspectReply.Killed.Result killTransaction(TxnId txnId) {
    Transaction transaction = findTransaction(txnId);
    if (transaction == null) {
      return InspectReply.Killed.Result.NOT_OPEN;
    }
    if (transaction.isCommitting()) {
      return InspectReply.Killed.Result.COMMITTING;
    }
    transaction.getSession().killTransaction(transaction);
    return InspectReply.Killed.Result.KILLED;
  }

  Transaction createTransaction(Session session, TxnOptions options, ReplySink sink) {
    Loop loop = context.loop();
    TxnId txnId = new TxnId(loop.getServerId(), loop.getLoopIndex(), incarnation, nextSequence++);
    long age = options.age() > 0 ? options.age() : context.clock().nextTimestamp();
    return new Transaction(this, session, sink, txnId, age, options, new WaitList<>());
  }

  /** Admits {@code transaction} now or later, or aborts it. */
  void enqueueTransaction(Transaction transaction) {
    if (transaction.isBatch()) {
      batchQueue.submitTransaction(transaction);
    } else {
      startQueue.submitTransaction(transaction);
    }
  }

  void admitTransaction(Transaction transaction) {
    if (context.labelLimits().tryAdmit(transaction.getLabel(), context.loop().getMonotonicMs())) {
      admittedBySequence.add(transaction.getTxnId().sequence(), transaction);
      transaction.onAdmitted();
    } else {
      context.metrics().recordRefusal(RefusalCounters.Rule.LABEL_LIMIT);
      transaction.abort(
          ErrorCode.OVERLOADED, "most open transactions with this label wait long for locks");
    }
  }

  void removeTransaction(Transaction transaction) {
    if (admittedBySequence.remove(transaction.getTxnId().sequence()) != null) {
      context.labelLimits().recordEnd(transaction.getLabel(), transaction.hasWaitedLong);
    }
  }

  private static TransactionReport createReport(Transaction transaction) {
    List<Key> keys = transaction.getLocks().listDistinctKeys();
    ClientOrigin origin = transaction.getSession().getOrigin();
    return new TransactionReport(
        transaction.getTxnId(),
        transaction.getElapsedMs(),
        origin.user(),
        origin.address(),
        transaction.getLabel(),
        transaction.isCommitting(),
        keys.size(),
        List.copyOf(keys.subList(0, Math.min(keys.size(), MAX_REPORTED_KEYS))));
  }
}
