package io.probekv.core.txn;

import io.probekv.core.deadlock.CoordinatorDetector;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.core.txn.lifecycle.ClientOrigin;
import io.probekv.core.txn.lifecycle.ProgressMonitor;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.core.txn.lifecycle.ResponseHandler;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.lifecycle.TransactionPrefetcher;
import io.probekv.core.txn.lifecycle.TransactionTable;
import io.probekv.core.txn.stripe.Restriper;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the transactions of one loop's clients. It logs nothing: the participants' logs decide every
 * outcome.
 */
public final class Coordinator {
  /** The reply to any request that needs the state machines before they run. */
  public static final Reply.Failure NOT_STARTED =
      Reply.Failure.of(
          ErrorCode.UNAVAILABLE,
          FailureReason.NOT_STARTED,
          "the server is starting, or is not yet a member of a cluster (see 'probekv init')");

  private final CoordinatorContext context;
  private final TransactionTable table;
  private final ResponseHandler responseHandler;
  private final ProgressMonitor progressMonitor;
  private final Restriper restriper;
  private final BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards;
  private final OperationDigest operationDigest = new OperationDigest();

  /** Keeps the compiler from dropping the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  /** {@code localShards} answers a direct lock request from the shards of this loop. */
  public Coordinator(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      TxnSettings settings,
      FlowSettings flow,
      IntSupplier clusterVersion,
      BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards) {
    this.localShards = localShards;
    context =
        CoordinatorContext.create(
            loop,
            router,
            clock,
            settings,
            flow,
            clusterVersion,
            new CoordinatorDetector<>(loop, router, new DetectorHost()));
    table = new TransactionTable(context);
    responseHandler = new ResponseHandler(table);
    progressMonitor = new ProgressMonitor(table);
    ClientSession stripeSession =
        createSession((requestId, reply) -> {}, ClientOrigin.SERVER, true);
    restriper =
        new Restriper(context, (request, sink) -> stripeSession.handleRequest(0, request, sink));
    loop.schedule(ProgressMonitor.TICK_MS, this::tick);
  }

  public ClientSession openSession(ReplySink sink) {
    return openSession(sink, ClientOrigin.SERVER);
  }

  public ClientSession openSession(ReplySink sink, ClientOrigin origin) {
    return createSession(sink, origin, false);
  }

  private ClientSession createSession(ReplySink sink, ClientOrigin origin, boolean isInternal) {
    return new ClientSession(table, localShards, operationDigest, sink, origin, isInternal);
  }

  public List<TransactionReport> listOldestTransactions(int limit) {
    return listOldestTransactions(report -> true, limit);
  }

  public List<TransactionReport> listOldestTransactions(
      Predicate<TransactionReport> isSelected, int limit) {
    return table.listOldestTransactions(isSelected, limit);
  }

  public List<SlowAttempt> listSlowAttempts() {
    return table.listSlowAttempts();
  }

  public InspectReply.Killed.Result killTransaction(TxnId txnId) {
    return table.killTransaction(txnId);
  }

  public CoordinatorDetector<?> getDetector() {
    return context.detector();
  }

  /** Returns the age of a transaction that begins now. */
  public long allocateAge() {
    return context.clock().nextTimestamp();
  }

  public int getClusterVersion() {
    return context.clusterVersion().getAsInt();
  }

  public int getOpenTransactionCount() {
    return table.getOpenCount();
  }

  /**
   * Returns the failure of a transaction with {@code timeoutMs} that the start queue would refuse
   * now, and counts it, or returns null. A caller can thereby refuse it before creating its state.
   */
  public Reply.@Nullable Failure tryRefuseStart(int timeoutMs) {
    Reply.Failure refusal = table.findRefusal(timeoutMs);
    if (refusal == null || !refusal.isStartRefusal()) {
      return null;
    }
    context.metrics().recordFailure(refusal.code());
    return refusal;
  }

  /**
   * Refuses new transactions with {@code UNAVAILABLE} and {@code reason}, and lets the open ones
   * finish.
   */
  public void startDraining(FailureReason reason, String description) {
    table.startDraining(
        Reply.Failure.of(
            ErrorCode.UNAVAILABLE,
            reason,
            "server " + context.loop().getServerId() + " " + description));
  }

  /**
   * Loads what the votes and snapshot reads among {@code items} will access into the CPU's cache.
   */
  public void prefetchMessages(List<?> items) {
    TransactionPrefetcher prefetcher = null;
    for (int i = 0; i < items.size(); i++) {
      // Most grants follow their requests within one turn.
      TxnId txnId =
          items.get(i) instanceof CoordinatorMessage.Voted voted
              ? voted.txnId()
              : items.get(i) instanceof CoordinatorMessage.Completed completed
                  ? completed.txnId()
                  : null;
      if (txnId != null) {
        prefetcher = prefetcher == null ? new TransactionPrefetcher(items.size() - i) : prefetcher;
        prefetcher.addTransaction(table.findTransaction(txnId));
      }
    }
    touchedSum = prefetcher == null ? 0 : prefetcher.prefetchTransactions();
  }

  public void handleMessage(int senderId, CoordinatorMessage message) {
    // The frequent messages are tested first, and by their classes; see Node.handleMessage.
    if (message instanceof CoordinatorMessage.Voted voted) {
      responseHandler.handleLockResponse(senderId, voted);
    } else if (message instanceof CoordinatorMessage.Granted granted) {
      responseHandler.handleLockResponse(senderId, granted);
    } else if (message instanceof CoordinatorMessage.ShardLocation location) {
      if (context.links().handleLocation(senderId, location)) {
        progressMonitor.checkAllTransactions();
      }
    } else if (message instanceof CoordinatorMessage.CheckOwners check) {
      responseHandler.reportOwners(senderId, check);
    } else if (message instanceof FeedMessage.QueryWrites query) {
      responseHandler.resendWrites(senderId, query);
    } else if (message instanceof StripeMessage.ToCoordinator stripeMessage) {
      restriper.handleMessage(stripeMessage);
    } else if (message instanceof CoordinatorMessage.ChainMessage chainMessage) {
      responseHandler.handleChainMessage(chainMessage);
    } else {
      responseHandler.handleResponse(senderId, (CoordinatorMessage.Response) message);
    }
  }

  private void tick() {
    if (getClusterVersion() >= ClusterVersions.THIRD) {
      context.loop().getPeerMonitor().tick();
    }
    context.links().tick(ProgressMonitor.TICK_MS);
    context.detector().tick();
    restriper.startNext();
    context.bulkQueue().tick();
    context
        .labelLimits()
        .tick(
            () -> table.streamAdmitted().map(Transaction::getLabel),
            context.loop().getMonotonicMs());
    progressMonitor.checkOldTransactions();
    context.loop().schedule(ProgressMonitor.TICK_MS, this::tick);
  }

  private final class DetectorHost implements CoordinatorDetector.Host<Transaction> {
    @Override
    public @Nullable Transaction findTransaction(TxnId txnId) {
      Transaction transaction = table.findTransaction(txnId);
      return transaction == null || transaction.isAborting() ? null : transaction;
    }

    @Override
    public void abortVictim(Transaction victim, DeadlockCycle cycle) {
      victim.abort(new Reply.Failure(ErrorCode.DEADLOCK, cycle.toString(), victim.getAge(), cycle));
    }
  }
}
