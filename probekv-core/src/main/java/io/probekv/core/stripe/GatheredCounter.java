package io.probekv.core.stripe;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.StripedCounter;
import io.probekv.protocol.StripedKey;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A striped counter whose home key and stripes a transaction has all locked and read. */
public record GatheredCounter(long value, int stripeCount, List<Key> nonzeroStripes) {
  private static final byte[] ZERO = Decimals.formatLong(0);

  /**
   * Appends the writes that give the counter the effect of {@code write}, which must not violate a
   * condition. An integer goes to the home key and keeps the stripes; anything else removes them.
   */
  public void appendWrites(Write write, List<Write> writes) {
    Write result =
        write instanceof Write.Add add
            ? new Write.Put(add.key(), Decimals.formatLong(value + add.delta()), 0)
            : write;
    OptionalLong number =
        result instanceof Write.Put put && put.ttlMs() == 0 && put.kind() == ValueKind.PLAIN
            ? Decimals.parseLong(put.value())
            : OptionalLong.empty();
    if (number.isPresent() && StripedCounter.isValidHomeValue(number.getAsLong())) {
      writes.add(new StripedCounter(number.getAsLong(), stripeCount).toWrite(write.key()));
      nonzeroStripes.forEach(stripe -> writes.add(new Write.Put(stripe, ZERO, 0)));
    } else {
      writes.add(result);
      new StripedKey(write.key(), stripeCount)
          .listStripes()
          .forEach(stripe -> writes.add(new Write.Delete(stripe)));
    }
  }

  /** Returns why {@code operation} fails on this counter, or null. */
  public @Nullable String findViolation(Operation operation) {
    byte[] text = Decimals.formatLong(value);
    if (operation instanceof Condition condition) {
      return condition.findViolation(text);
    }
    return operation instanceof Write.Add add ? add.findViolation(text) : null;
  }
}
