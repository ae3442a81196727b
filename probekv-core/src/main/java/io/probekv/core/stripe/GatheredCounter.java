package io.probekv.core.stripe;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Operation;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A striped counter whose base key and stripes a transaction has all locked and read.
 *
 * @param problem why {@code value} must not be used, or null; see {@link UncertainCounters}
 */
public record GatheredCounter(long value, List<StripeValue> stripes, @Nullable String problem) {
  /**
   * Appends the writes that give the counter the effect of {@code write}, which must not violate a
   * condition. An integer goes to the base key and keeps the stripes; anything else closes them.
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
    boolean keepsStripes =
        number.isPresent() && StripedCounter.isValidBaseValue(number.getAsLong());
    List<Write> stripeWrites = new ArrayList<>();
    List<StripeValue> emptiedStripes = new ArrayList<>();
    for (int i = 0; i < stripes.size(); i++) {
      StripeValue emptied = stripes.get(i).moveCredits(i + 1, !keepsStripes);
      emptiedStripes.add(emptied);
      if (!emptied.equals(stripes.get(i))) {
        stripeWrites.add(emptied.toWrite(write.key().getStripe(i + 1)));
      }
    }
    writes.add(
        keepsStripes
            ? StripedCounter.of(number.getAsLong(), emptiedStripes).toWrite(write.key())
            : result);
    writes.addAll(stripeWrites);
  }

  /** Returns the {@code problem} if {@code operation} depends on the value, or else null. */
  public @Nullable String findProblem(Operation operation) {
    return operation instanceof Condition || operation instanceof Write.Add ? problem : null;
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
