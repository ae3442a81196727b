package io.probekv.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MovedSumFormatTest {
  /** Commit 486420a9 encoded this log entry, with a move, a home value and two stripes. */
  private static final String ENTRY_HEX =
      "ff0003aa01030100010000000000000000010100000000000000010000000000000001000000000000000100020102050307636f756e7465720000038180804007636f756e74657200000007636f756e746572120000000000000007000200000000000000280004008180804007636f756e7465721200000000000000030000000000000000002d0004008280804007636f756e74657212ffffffffffffffff00000000000000000006000400000002020101030d0505fbffffffffffffffff0105";

  @Test
  void entryWithOneMovedSumForAllStripesKeepsItsMeaning() {
    ShardCommand.Batch batch = ShardCommand.Batch.decodeEntry(HexFormat.of().parseHex(ENTRY_HEX));
    List<Write> writes = ((ShardCommand.Prepare) batch.commands().get(0)).writes();

    Key key = Key.of("counter");
    assertThat(writes)
        .startsWith(
            new Write.AddStripes(key, 0, 0, 5, 5),
            new Write.AddStripes(key.getStripe(1), 0, 0, -5, 5));
    StripedCounter home = StripedCounter.decodeValue(((Write.Put) writes.get(2)).value());
    List<StripeValue> stripes =
        writes.subList(3, 5).stream()
            .map(write -> StripeValue.decodeValue(((Write.Put) write).value()))
            .toList();
    assertThat(home).isEqualTo(new StripedCounter(7, 2, 40, EpochSums.EMPTY));
    assertThat(stripes)
        .containsExactly(
            new StripeValue(3, 45, false, EpochSums.EMPTY),
            new StripeValue(0, 6, true, EpochSums.EMPTY));
    assertThat(home.computeValue(stripes)).isEqualTo(7 + 3 + (45 + 6 - 40));
    assertThat(home.mergeStripes(stripes.subList(1, 2)).computeValue(stripes.subList(0, 1)))
        .isEqualTo(21);
    List<StripeValue> emptied =
        List.of(
            stripes.get(0).moveCredits(1, true, false), stripes.get(1).moveCredits(2, true, false));
    assertThat(home.computeValue(emptied)).isEqualTo(21);
    assertThat(StripedCounter.of(9, emptied).computeValue(emptied)).isEqualTo(9);
  }
}
