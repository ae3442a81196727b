package io.probekv.core.stripe;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.protocol.stripe.StripedKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The second round of a read that found striped counters: lists their stripes, and sums them. */
public final class StripeGather {
  private final List<Key> keys;
  private final byte[][] values;
  private final byte[] kinds;
  private final Map<Key, StripedCounter> countersByKey = new LinkedHashMap<>();
  private final List<Key> stripeKeys = new ArrayList<>();

  private StripeGather(List<Key> keys, byte[][] values, byte[] kinds) {
    this.keys = keys;
    this.values = values;
    this.kinds = kinds;
  }

  /** Returns the second round of a read with this result, or null if it needs none. */
  public static @Nullable StripeGather findGather(List<Key> keys, byte[][] values, byte[] kinds) {
    StripeGather gather = null;
    for (int i = 0; i < kinds.length; i++) {
      if (ValueKind.decodeKind(kinds, i) == ValueKind.STRIPED && !keys.get(i).isStripe()) {
        gather = gather == null ? new StripeGather(keys, values, kinds) : gather;
        gather.addCounter(keys.get(i), StripedCounter.decodeValue(values[i]));
      }
    }
    return gather;
  }

  private void addCounter(Key key, StripedCounter counter) {
    if (countersByKey.putIfAbsent(key, counter) == null) {
      stripeKeys.addAll(new StripedKey(key, counter.stripeCount()).listStripes());
    }
  }

  public List<Key> getStripeKeys() {
    return stripeKeys;
  }

  /**
   * Replaces each striped value of the first round by its sum, and returns the counters.
   *
   * @param stripeValues the values of {@link #getStripeKeys}
   */
  public Map<Key, GatheredCounter> sumStripes(byte[][] stripeValues, ClusterMap map) {
    Map<Key, GatheredCounter> gathered = new LinkedHashMap<>();
    int position = 0;
    for (Map.Entry<Key, StripedCounter> entry : countersByKey.entrySet()) {
      List<StripeValue> stripes = new ArrayList<>(entry.getValue().stripeCount());
      for (int i = 0; i < entry.getValue().stripeCount(); i++) {
        stripes.add(entry.getValue().decodeStripe(i + 1, stripeValues[position++]));
      }
      gathered.put(
          entry.getKey(),
          new GatheredCounter(
              entry.getValue().computeValue(stripes),
              stripes,
              UncertainCounters.findProblem(map, entry.getKey(), entry.getValue(), stripes)));
    }
    for (int i = 0; i < kinds.length; i++) {
      if (ValueKind.decodeKind(kinds, i) == ValueKind.STRIPED) {
        values[i] = Decimals.formatLong(Objects.requireNonNull(gathered.get(keys.get(i))).value());
        kinds[i] = ValueKind.PLAIN.toByte();
      }
    }
    return gathered;
  }
}
