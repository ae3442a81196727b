package io.probekv.core.txn.context;

import io.probekv.core.deadlock.CoordinatorDetector;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.LabelLimits;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.stripe.StripeHints;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.peer.ShardMessage;
import java.util.function.IntSupplier;

/**
 * The services that the transactions of one coordinator share. None knows an operation.
 *
 * @param cursor serves every pass over a commit's writes; no pass calls another
 */
public record CoordinatorContext(
    Loop loop,
    ShardRouter router,
    HybridClock clock,
    TxnSettings settings,
    FlowSettings flow,
    ShardLinks links,
    BulkQueue bulkQueue,
    LabelLimits labelLimits,
    TxnMetrics metrics,
    StripeHints stripeHints,
    WriteCursor cursor,
    IntSupplier clusterVersion,
    CoordinatorDetector<?> detector) {
  public static CoordinatorContext create(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      TxnSettings settings,
      FlowSettings flow,
      IntSupplier clusterVersion,
      CoordinatorDetector<?> detector) {
    ShardLinks links = new ShardLinks(loop, router, clock, flow);
    return new CoordinatorContext(
        loop,
        router,
        clock,
        settings,
        flow,
        links,
        new BulkQueue(loop),
        new LabelLimits(flow),
        new TxnMetrics(loop.getMeters()),
        new StripeHints(
            loop,
            router,
            loop.getMemory().getLimitBytes(),
            shardId -> links.getLink(shardId).checkResponsive()),
        new WriteCursor(),
        clusterVersion,
        detector);
  }

  /**
   * Sends {@code message} once. If it is lost, the shard's next owner check has the same effect.
   */
  public void sendToLeader(ShardMessage message) {
    int leaderId = router.getLeader(message.shardId());
    if (leaderId != 0) {
      loop.send(leaderId, message);
    }
  }
}
