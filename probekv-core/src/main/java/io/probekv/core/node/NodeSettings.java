package io.probekv.core.node;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.core.txn.context.TxnSettings;

/**
 * The settings that all loops of a server share.
 *
 * @param cacheBytes the memory for cached keys and values on each loop
 * @param synchronizesClocks whether hybrid clocks follow the cluster's time, or the wall clock
 */
public record NodeSettings(
    TxnSettings txn,
    FlowSettings flow,
    PlacementSettings placement,
    StripeSettings stripes,
    long cacheBytes,
    boolean synchronizesClocks) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(
          TxnSettings.DEFAULT,
          FlowSettings.DEFAULT,
          PlacementSettings.DEFAULT,
          StripeSettings.DEFAULT,
          64L << 20,
          true);

  public NodeSettings withTxn(TxnSettings newTxn) {
    return new NodeSettings(newTxn, flow, placement, stripes, cacheBytes, synchronizesClocks);
  }

  public NodeSettings withFlow(FlowSettings newFlow) {
    return new NodeSettings(txn, newFlow, placement, stripes, cacheBytes, synchronizesClocks);
  }

  public NodeSettings withPlacement(PlacementSettings newPlacement) {
    return new NodeSettings(txn, flow, newPlacement, stripes, cacheBytes, synchronizesClocks);
  }

  public NodeSettings withStripes(StripeSettings newStripes) {
    return new NodeSettings(txn, flow, placement, newStripes, cacheBytes, synchronizesClocks);
  }

  public NodeSettings withCacheBytes(long newCacheBytes) {
    return new NodeSettings(txn, flow, placement, stripes, newCacheBytes, synchronizesClocks);
  }

  /**
   * For simulations that check the commit protocol against any clock. No server option selects it.
   */
  public NodeSettings withUnsynchronizedClocks() {
    return new NodeSettings(txn, flow, placement, stripes, cacheBytes, false);
  }
}
