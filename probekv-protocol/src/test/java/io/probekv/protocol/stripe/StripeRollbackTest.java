package io.probekv.protocol.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs every short sequence of credits, moves, puts, deletes, merges and losses on a counter with
 * up to two stripes. A loss returns one shard to any earlier state. The oracle knows each credit by
 * its bit in a mask, and counts it once if the base value took it or a listed stripe has it.
 */
final class StripeRollbackTest {
  private static final int STEP_COUNT = 6;
  private static final int MAX_LOSS_COUNT = 3;
  private static final int MAX_STRIPE_COUNT = 2;
  private static final Key KEY = Key.of("counter");

  private record Base(StripedCounter value, long expectedValue, int takenMask, Base previous) {}

  /**
   * {@code epochMask} has the credits of the current epoch. Funding takes the oldest that the base
   * value lacks.
   */
  private record Stripe(StripeValue value, int creditMask, int epochMask, Stripe previous) {}

  private record State(Base base, List<Stripe> stripes, List<Integer> epochs, int lossCount) {
    State withBase(StripedCounter value, long expectedValue, int takenMask) {
      return new State(
          new Base(value, expectedValue, base.takenMask | takenMask, base),
          stripes,
          epochs,
          lossCount);
    }

    State withStripe(int index, StripeValue value, int creditMask, int epochMask) {
      StripeValue stored =
          StripeValue.decodeValue(
              value.toWrite(KEY.getStripe(index)) instanceof Write.Put put ? put.value() : null);
      Stripe stripe = new Stripe(stored, creditMask, epochMask, getStripe(index));
      return new State(base, replaceElement(stripes, index, stripe), epochs, lossCount);
    }

    State emptyStripe(int index, boolean closesStripe) {
      Stripe stripe = getStripe(index);
      return withStripe(
          index,
          stripe.value.moveCredits(index, closesStripe),
          stripe.creditMask,
          stripe.epochMask);
    }

    Stripe getStripe(int index) {
      return stripes.get(index - 1);
    }

    List<StripeValue> listValues(int firstIndex, int lastIndex) {
      return stripes.subList(firstIndex - 1, lastIndex).stream().map(Stripe::value).toList();
    }

    int getListedMask() {
      return IntStream.rangeClosed(1, base.value.stripeCount())
          .map(index -> getStripe(index).creditMask)
          .sum();
    }
  }

  private final List<String> steps = new ArrayList<>();
  private long stateCount;

  @Test
  void counterHasEachSurvivingCreditOnce() {
    Stripe missing = new Stripe(StripeValue.decodeValue(null), 0, 0, null);
    Base plain = new Base(new StripedCounter(0, 0), 0, 0, null);

    checkState(
        "start",
        openStripe(openStripe(new State(plain, List.of(missing, missing), List.of(0, 0), 0))));

    assertThat(stateCount).isGreaterThan(100_000);
  }

  private void checkState(String step, State state) {
    stateCount++;
    steps.add(step);
    Base base = state.base;
    int stripeCount = base.value.stripeCount();
    long value = base.value.computeValue(state.listValues(1, stripeCount));
    if (value != base.expectedValue + Integer.bitCount(state.getListedMask() & ~base.takenMask)
        || base.value.baseValue() != base.expectedValue) {
      throw new AssertionError(steps + " leave the value " + value + " in " + state);
    }
    if (steps.size() <= STEP_COUNT) {
      for (int index = 1; index <= stripeCount; index++) {
        checkAdds(state, index);
      }
      if (stripeCount > 0) {
        checkRewrites(state, stripeCount);
      }
      if (stripeCount < MAX_STRIPE_COUNT) {
        checkState("open", openStripe(state));
      }
      if (state.lossCount < MAX_LOSS_COUNT) {
        checkLosses(state);
      }
    }
    steps.remove(steps.size() - 1);
  }

  private void checkAdds(State state, int index) {
    Stripe stripe = state.getStripe(index);
    if (stripe.value.isClosed()) {
      return;
    }
    int epoch = state.epochs.get(index - 1);
    int creditBit = 1 << steps.size();
    Key key = KEY.getStripe(index);
    var credit = EpochSums.EMPTY.toWrite(new Write.AddStripes(key, 0, 0, 1, 0));
    checkState(
        "credit " + index,
        state.withStripe(
            index,
            applyAdd(stripe.value, credit, epoch),
            stripe.creditMask | creditBit,
            stripe.epochMask | creditBit));
    if (stripe.value.getUnmovedSum(epoch) > 0) {
      int movedBit = Integer.lowestOneBit(stripe.epochMask & ~state.base.takenMask);
      EpochSums sums = EpochSums.of(index, epoch, 1);
      StripeValue moved = applyAdd(stripe.value, sums.createMove(key, 1), epoch);
      StripedCounter base = state.base.value;
      checkState(
          "fund " + index,
          state
              .withStripe(index, moved, stripe.creditMask, stripe.epochMask)
              .withBase(
                  new StripedCounter(
                      base.baseValue() + 1, base.stripeCount(), base.epochSums().add(sums)),
                  state.base.expectedValue + Integer.bitCount(movedBit),
                  movedBit));
    }
  }

  private void checkRewrites(State state, int stripeCount) {
    State emptied = state;
    State closed = state;
    for (int index = 1; index <= stripeCount; index++) {
      emptied = emptied.emptyStripe(index, false);
      closed = closed.emptyStripe(index, true);
    }
    StripedCounter put = StripedCounter.of(0, emptied.listValues(1, stripeCount));
    checkState("put", emptied.withBase(put, 0, state.getListedMask()));
    checkState("delete", closed.withBase(new StripedCounter(0, 0), 0, state.getListedMask()));
    int mergedMask = state.getStripe(stripeCount).creditMask;
    checkState(
        "merge",
        state
            .emptyStripe(stripeCount, true)
            .withBase(
                state.base.value.mergeStripes(state.listValues(stripeCount, stripeCount)),
                state.base.expectedValue + Integer.bitCount(mergedMask & ~state.base.takenMask),
                mergedMask));
  }

  private void checkLosses(State state) {
    int lossCount = state.lossCount + 1;
    for (Base base = state.base.previous; base != null; base = base.previous) {
      checkState("lose base shard", new State(base, state.stripes, state.epochs, lossCount));
    }
    for (int index = 1; index <= MAX_STRIPE_COUNT; index++) {
      List<Integer> epochs = replaceElement(state.epochs, index, state.epochs.get(index - 1) + 1);
      for (Stripe stripe = state.getStripe(index); stripe != null; stripe = stripe.previous) {
        Stripe survivor = new Stripe(stripe.value, stripe.creditMask, 0, stripe.previous);
        checkState(
            "lose " + index,
            new State(
                state.base, replaceElement(state.stripes, index, survivor), epochs, lossCount));
      }
    }
  }

  private static State openStripe(State state) {
    StripedCounter base = state.base.value;
    int index = base.stripeCount() + 1;
    State opened = state.emptyStripe(index, false);
    EpochSums sums = base.epochSums().add(opened.getStripe(index).value.epochSums());
    return opened.withBase(
        new StripedCounter(base.baseValue(), index, sums),
        state.base.expectedValue,
        state.getStripe(index).creditMask);
  }

  private static StripeValue applyAdd(StripeValue stripe, Write.AddEpochSums addition, int epoch) {
    Write.AddEpochSums change = stripe.assignToEpoch(addition, epoch);
    return new StripeValue(
        stripe.creditSum() + change.delta(), false, stripe.epochSums().add(EpochSums.from(change)));
  }

  private static <T> List<T> replaceElement(List<T> elements, int stripeIndex, T element) {
    List<T> replaced = new ArrayList<>(elements);
    replaced.set(stripeIndex - 1, element);
    return replaced;
  }
}
