package io.probekv.protocol.stripe;

import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;

/** The base key of a {@link StripedCounter}, and its number of stripes. */
public record StripedKey(Key key, int stripeCount) {
  public List<Key> listStripes() {
    return IntStream.rangeClosed(1, stripeCount).mapToObj(key::getStripe).toList();
  }
}
