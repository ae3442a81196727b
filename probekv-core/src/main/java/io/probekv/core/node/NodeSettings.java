package io.probekv.core.node;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.txn.TxnSettings;

/**
 * The settings that all loops of a server share.
 *
 * @param cacheBytes the memory for cached keys and values on each loop
 */
public record NodeSettings(TxnSettings txn, PlacementSettings placement, long cacheBytes) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(TxnSettings.DEFAULT, PlacementSettings.DEFAULT, 64L << 20);

  public NodeSettings withTxn(TxnSettings newTxn) {
    return new NodeSettings(newTxn, placement, cacheBytes);
  }

  public NodeSettings withPlacement(PlacementSettings newPlacement) {
    return new NodeSettings(txn, newPlacement, cacheBytes);
  }

  public NodeSettings withCacheBytes(long newCacheBytes) {
    return new NodeSettings(txn, placement, newCacheBytes);
  }
}
