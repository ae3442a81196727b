package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyTest {
  @Test
  void hashTagDeterminesSlot() {
    assertThat(Key.of("{customer:7}:balance").getSlot())
        .isEqualTo(Key.of("pay:{customer:7}:{9}").getSlot())
        .isEqualTo(Key.of("customer:7").getSlot());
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
