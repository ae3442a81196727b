package io.probekv.protocol.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogicalWritesTest {
  private static final Key COUNTER = Key.of("counter");
  private static final Write OTHER = new Write.Delete(Key.of("other"));

  private static Write createAdd(Key key, long delta) {
    return new Write.Add(key, delta, Write.NO_FLOOR);
  }

  @Test
  void addToStripeIsAddToBaseKey() {
    List<Write> physical = List.of(OTHER, createAdd(COUNTER.getStripe(3), 5));
    LogicalWrites logical =
        LogicalWrites.compareWrites(List.of(OTHER, new Write.Add(COUNTER, 5, 0)), physical);

    assertThat(logical.isUnchanged()).isTrue();
    assertThat(logical.translateWrites(physical)).containsExactly(OTHER, createAdd(COUNTER, 5));
  }

  @Test
  void reorderedWritesAreUnchangedOnlyIfEveryDeltaIsEqual() {
    List<Write> client = List.of(createAdd(COUNTER, 5), OTHER);
    Key stripe = COUNTER.getStripe(3);

    assertThat(LogicalWrites.compareWrites(client, List.of(OTHER, createAdd(stripe, 5))))
        .isEqualTo(LogicalWrites.UNCHANGED);
    assertThat(LogicalWrites.compareWrites(client, List.of(OTHER, createAdd(stripe, 4))))
        .isEqualTo(new LogicalWrites(List.of(COUNTER), List.of(createAdd(COUNTER, 5))));
  }

  @Test
  void expandedWriteAppearsOnOneParticipantOnly() {
    Write debit = createAdd(COUNTER, -7);
    Write base = new StripedCounter(3, 2).toWrite(COUNTER);
    Write stripe = createAdd(COUNTER.getStripe(1), -2);
    LogicalWrites logical =
        LogicalWrites.compareWrites(List.of(debit, OTHER), List.of(base, stripe, OTHER));

    assertThat(logical.translateWrites(List.of(stripe))).containsExactly(debit);
    assertThat(logical.filterAddedWrites(write -> false).translateWrites(List.of(base, OTHER)))
        .containsExactly(OTHER);
  }

  @Test
  void storesOwnWritesAreHidden() {
    List<Write> physical = List.of(createAdd(COUNTER, -4), createAdd(COUNTER.getStripe(1), 4));

    assertThat(LogicalWrites.compareWrites(List.of(), physical).translateWrites(physical))
        .isEmpty();
  }
}
