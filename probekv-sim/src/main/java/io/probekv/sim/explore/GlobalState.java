package io.probekv.sim.explore;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A state of the whole model, in the ids of a {@link TransitionCache}. */
final class GlobalState {
  final int[] localStateIds;

  /** The undelivered messages, as a multiset. */
  final IntArrayList deliveryIds;

  /** The ids of the true graphs at the nominations that active transactions have received. */
  final IntArrayList witnessIds;

  int remainingFaultCount;

  GlobalState(
      int[] localStateIds,
      IntArrayList deliveryIds,
      IntArrayList witnessIds,
      int remainingFaultCount) {
    this.localStateIds = localStateIds;
    this.deliveryIds = deliveryIds;
    this.witnessIds = witnessIds;
    this.remainingFaultCount = remainingFaultCount;
  }

  GlobalState copyState() {
    return new GlobalState(
        localStateIds.clone(), deliveryIds.clone(), witnessIds.clone(), remainingFaultCount);
  }

  /** Returns a lossless encoding that is independent of the order of messages and witnesses. */
  int[] encodeState() {
    int deliveryStart = localStateIds.length + 2;
    int witnessStart = deliveryStart + deliveryIds.size();
    int[] encoded = Arrays.copyOf(localStateIds, witnessStart + witnessIds.size());
    encoded[deliveryStart - 2] = remainingFaultCount;
    encoded[deliveryStart - 1] = deliveryIds.size();
    deliveryIds.getElements(0, encoded, deliveryStart, deliveryIds.size());
    witnessIds.getElements(0, encoded, witnessStart, witnessIds.size());
    Arrays.sort(encoded, deliveryStart, witnessStart);
    Arrays.sort(encoded, witnessStart, encoded.length);
    return encoded;
  }
}
