package io.probekv.core.node;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.txn.TxnSettings;

/**
 * The settings that all loops of a server share.
 *
 * @param cacheBytes the memory for cached keys and values on each loop
 * @param maxClockLeadMs how far the wall clock may step forward, or lead another server's, and
 *     still be used
 */
public record NodeSettings(
    TxnSettings txn, PlacementSettings placement, long cacheBytes, long maxClockLeadMs) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(TxnSettings.DEFAULT, PlacementSettings.DEFAULT, 64L << 20, 500);

  public NodeSettings withTxn(TxnSettings newTxn) {
    return new NodeSettings(newTxn, placement, cacheBytes, maxClockLeadMs);
  }

  public NodeSettings withPlacement(PlacementSettings newPlacement) {
    return new NodeSettings(txn, newPlacement, cacheBytes, maxClockLeadMs);
  }

  public NodeSettings withCacheBytes(long newCacheBytes) {
    return new NodeSettings(txn, placement, newCacheBytes, maxClockLeadMs);
  }

  /**
   * For simulations that check the commit protocol against any clock. No server option selects it.
   */
  public NodeSettings withUnlimitedClockLead() {
    return new NodeSettings(txn, placement, cacheBytes, Long.MAX_VALUE);
  }
}
