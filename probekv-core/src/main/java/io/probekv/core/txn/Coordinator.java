package io.probekv.core.txn;

import io.probekv.core.deadlock.CoordinatorDetector;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.LabelLimits;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.stripe.StripeHints;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the transactions of one loop's clients. It logs nothing: the participants' logs decide every
 * outcome.
 */
public final class Coordinator {
  private static final long TICK_MS = 25;

  /**
   * With more open transactions, as behind a stalled lock, their timeouts are checked less often.
   */
  private static final int TRANSACTIONS_PER_TICK = 1000;

  private static final int MAX_TICKS_PER_CHECK = 8;

  final Loop loop;
  final ShardRouter router;
  final TxnSettings settings;
  final FlowSettings flow;
  final HybridClock clock;
  final ShardLinks links;
  final Admission admission;
  final BulkQueue bulkQueue;
  final LabelLimits labelLimits;
  final TxnMetrics metrics;
  final StripeHints stripeHints;

  /** Answers a direct lock request from the shards of this loop. */
  final BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards;

  final OperationDigest operationDigest = new OperationDigest();
  final CoordinatorDetector<Transaction> detector;

  private final Long2ObjectLinkedOpenHashMap<Transaction> transactionsBySequence =
      new Long2ObjectLinkedOpenHashMap<>(1024);
  private final Restriper restriper;
  private final long incarnation;
  private long nextSequence = 1;
  private int uncheckedTickCount;

  public Coordinator(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      TxnSettings settings,
      FlowSettings flow,
      BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards) {
    this.localShards = localShards;
    this.loop = loop;
    this.router = router;
    this.settings = settings;
    this.flow = flow;
    this.clock = clock;
    links = new ShardLinks(loop, router, clock, flow);
    admission = new Admission(loop, settings.maxOpenTransactions(), flow);
    bulkQueue = new BulkQueue(loop);
    labelLimits = new LabelLimits(flow);
    metrics = new TxnMetrics(loop.getMeters());
    stripeHints = new StripeHints(loop, router, shardId -> links.getLink(shardId).isSuspected());
    restriper = new Restriper(this);
    incarnation = loop.getRandom().nextLong();
    detector = new CoordinatorDetector<>(loop, router, new DetectorHost());
    loop.schedule(TICK_MS, this::tick);
  }

  public ClientSession openSession(ReplySink sink) {
    return openSession(sink, ClientOrigin.SERVER);
  }

  public ClientSession openSession(ReplySink sink, ClientOrigin origin) {
    return new ClientSession(this, sink, origin, false);
  }

  public List<TransactionReport> listOldestTransactions(int limit) {
    return transactionsBySequence.values().stream()
        .limit(limit)
        .map(Transaction::createReport)
        .toList();
  }

  public InspectReply.Killed.Result killTransaction(TxnId txnId) {
    Transaction transaction = findOwnTransaction(txnId);
    if (transaction == null) {
      return InspectReply.Killed.Result.NOT_OPEN;
    }
    if (transaction.isCommitting()) {
      return InspectReply.Killed.Result.COMMITTING;
    }
    transaction.session.killTransaction(transaction);
    return InspectReply.Killed.Result.KILLED;
  }

  public CoordinatorDetector<?> getDetector() {
    return detector;
  }

  public int getOpenTransactionCount() {
    return transactionsBySequence.size() + admission.getQueueLength();
  }

  /**
   * Returns the failure of a transaction with {@code timeoutMs} that the start queue would refuse
   * now, and counts it, or returns null. A caller can thereby refuse it before creating its state.
   */
  public Reply.@Nullable Failure tryRefuseStart(int timeoutMs) {
    Reply.Failure refusal = admission.findRefusal(getOpenTransactionCount(), timeoutMs);
    if (refusal == null || !refusal.isStartRefusal()) {
      return null;
    }
    metrics.recordFailure(refusal.code());
    return refusal;
  }

  /**
   * Refuses new transactions with {@code UNAVAILABLE} and {@code reason}, and lets the open ones
   * finish.
   */
  public void startDraining(String reason) {
    admission.startDraining(reason);
  }

  public void handleMessage(int senderId, CoordinatorMessage message) {
    if (message instanceof CoordinatorMessage.ShardLocation location) {
      if (links.getLink(location.shardId()).isSuspected()) {
        admission.recordFailover();
      }
      if (links.handleLocation(senderId, location)) {
        checkTransactions();
      }
    } else if (message instanceof CoordinatorMessage.CheckOwners check) {
      reportOwners(senderId, check);
    } else if (message instanceof CoordinatorMessage.StripeHint hint) {
      stripeHints.handleHint(hint);
    } else if (message instanceof CoordinatorMessage.Restripe restripe) {
      restriper.handleRequest(restripe);
    } else if (message instanceof CoordinatorMessage.ChainMessage chainMessage) {
      Transaction transaction = findOwnTransaction(chainMessage.txnId());
      if (transaction != null) {
        transaction.handleChainMessage(chainMessage);
      }
    } else {
      CoordinatorMessage.Response response = (CoordinatorMessage.Response) message;
      Transaction transaction = findOwnTransaction(response.txnId());
      if (transaction != null) {
        transaction.handleResponse(senderId, response);
      }
    }
  }

  Transaction beginTransaction(ClientSession session, TxnOptions options) {
    TxnId txnId = new TxnId(loop.getServerId(), loop.getLoopIndex(), incarnation, nextSequence++);
    return new Transaction(
        this, session, txnId, options.age() > 0 ? options.age() : clock.nextTimestamp(), options);
  }

  void addTransaction(Transaction transaction) {
    transactionsBySequence.put(transaction.getTxnId().sequence(), transaction);
  }

  void removeTransaction(Transaction transaction) {
    if (transactionsBySequence.remove(transaction.getTxnId().sequence()) != null) {
      labelLimits.recordEnd(transaction.getLabel(), transaction.hasWaitedLong);
    }
  }

  private @Nullable Transaction findOwnTransaction(TxnId txnId) {
    return txnId.incarnation() == incarnation ? transactionsBySequence.get(txnId.sequence()) : null;
  }

  private void reportOwners(int senderId, CoordinatorMessage.CheckOwners check) {
    links.getLink(check.shardId()).setCheckBackoffMs(check.backoffMs());
    List<TxnId> active = new ArrayList<>();
    List<TxnId> ended = new ArrayList<>();
    List<DetectorMessage.Wait> answered = new ArrayList<>();
    for (CoordinatorMessage.OwnerStatus owner : check.owners()) {
      Transaction transaction = findOwnTransaction(owner.txnId());
      if (transaction == null) {
        ended.add(owner.txnId());
      } else {
        active.add(owner.txnId());
        for (int waitId : owner.queuedWaitIds()) {
          if (!transaction.recordQueuedCall(senderId, waitId)) {
            answered.add(new DetectorMessage.Wait(owner.txnId(), waitId));
          }
        }
      }
    }
    loop.send(senderId, new ShardMessage.OwnerReport(check.shardId(), active, ended, answered));
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    links.tick(TICK_MS);
    detector.tick();
    restriper.startNext();
    bulkQueue.tick();
    labelLimits.tick(
        () -> transactionsBySequence.values().stream().map(Transaction::getLabel),
        loop.getMonotonicMs());
    checkOldTransactions();
  }

  /**
   * Most transactions end within one tick, and no timeout is shorter. Admission is in start order.
   */
  private void checkOldTransactions() {
    if (++uncheckedTickCount
        < Math.min(MAX_TICKS_PER_CHECK, transactionsBySequence.size() / TRANSACTIONS_PER_TICK)) {
      return;
    }
    uncheckedTickCount = 0;
    transactionsBySequence.values().stream()
        .takeWhile(transaction -> transaction.getElapsedMs() >= TICK_MS)
        .toList()
        .forEach(Transaction::checkProgress);
  }

  private void checkTransactions() {
    if (!transactionsBySequence.isEmpty()) {
      new ArrayList<>(transactionsBySequence.values()).forEach(Transaction::checkProgress);
    }
  }

  private final class DetectorHost implements CoordinatorDetector.Host<Transaction> {
    @Override
    public @Nullable Transaction findTransaction(TxnId txnId) {
      Transaction transaction = findOwnTransaction(txnId);
      return transaction == null || transaction.isAborting() ? null : transaction;
    }

    @Override
    public void abortVictim(Transaction victim, DeadlockCycle cycle) {
      victim.abort(new Reply.Failure(ErrorCode.DEADLOCK, cycle.toString(), victim.getAge(), cycle));
    }
  }
}
