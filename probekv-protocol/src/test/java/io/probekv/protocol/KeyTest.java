package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTest {
  @Test
  void lowestStripeIndexEqualsThatOfLinearSearch() {
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      Key base = Key.of("counter" + i);
      int firstSlot = random.nextInt(Key.SLOT_COUNT);
      int endSlot =
          Math.min(Key.SLOT_COUNT, firstSlot + 1 + random.nextInt(1 << random.nextInt(17)));
      int expected = 0;
      while (base.getStripe(expected).getSlot() < firstSlot
          || base.getStripe(expected).getSlot() >= endSlot) {
        expected++;
      }

      assertThat(base.findLowestStripeIndex(firstSlot, endSlot)).isEqualTo(expected);
      Key stripe = base.getStripe(expected);
      assertThat(Key.wrapInSlot(base.getBytes(), stripe.getSlot())).isEqualTo(stripe);
    }
  }

  @Test
  void hashTagDeterminesSlot() {
    assertThat(Key.of("{customer:7}:balance").getSlot())
        .isEqualTo(Key.of("pay:{customer:7}:{9}").getSlot())
        .isEqualTo(Key.of("customer:7").getSlot());
  }

  @Test
  void hashTagIsFoundAtEveryOffset() {
    for (int offset = 0; offset < 20; offset++) {
      for (int tagLength = 1; tagLength < 20; tagLength++) {
        String tag = "z".repeat(tagLength);
        assertThat(Key.of("\u00fb".repeat(offset / 2) + "|".repeat(offset % 2) + "{" + tag + "}"))
            .extracting(Key::getSlot)
            .isEqualTo(Key.of(tag).getSlot());
      }
    }
  }

  @Test
  void emptyOrUnclosedBracesAreNoHashTag() {
    assertThat(List.of(Key.of("{}a"), Key.of("{a"), Key.of("}a{"))).noneMatch(Key::hasHashTag);
  }

  @Test
  void sequentialAccountsSpreadEvenlyOverSlotRanges() {
    int[] counts = new int[64];
    for (int account = 0; account < 64_000; account++) {
      counts[Key.of("{customer:" + account + "}").getSlot() * counts.length / Key.SLOT_COUNT]++;
    }
    assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void controlCharactersAreEscapedInText() {
    assertThat(Key.of("a\r\n+OK\033")).hasToString("a\\x0d\\x0a+OK\\x1b");
  }
}
