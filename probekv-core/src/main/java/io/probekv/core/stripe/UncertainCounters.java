package io.probekv.core.stripe;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the counters whose value an accepted loss has made unknowable, because their base value
 * predates its migration. Only a put or delete may use such a counter. See
 * journal/bugs/moves-without-epochs.md.
 */
public final class UncertainCounters {
  private UncertainCounters() {}

  /**
   * Returns why the value of {@code key} is unknown, or null if it is known.
   *
   * @param lastStripes the counter's stripes with the highest indexes, or all of them
   */
  public static @Nullable String findProblem(
      ClusterMap map, Key key, StripedCounter counter, List<StripeValue> lastStripes) {
    if (map.epochs().isEmpty() || counter.hasEpochsOfAllStripes()) {
      return null;
    }
    long uncertainSum = 0;
    int stripeIndex = counter.stripeCount() - lastStripes.size();
    for (StripeValue stripe : lastStripes) {
      int slot = key.getStripe(++stripeIndex).getSlot();
      if (map.findResumptionTerm(map.findShard(slot).id(), slot) > 0) {
        uncertainSum += counter.countUnrecordedCredits(stripeIndex, stripe);
      }
    }
    if (uncertainSum == 0) {
      return null;
    }
    long maxValue = counter.computeValue(lastStripes);
    return "the surviving logs give counter %s a value from %d to %d, because accept-loss may have undone one side of an earlier release's move of credits; audit it, and SET its value"
        .formatted(key, maxValue - uncertainSum, maxValue);
  }
}
