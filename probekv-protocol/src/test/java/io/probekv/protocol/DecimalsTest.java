package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DecimalsTest {
  @Property(seed = "1")
  void parsesEveryFormattedLong(@ForAll long value) {
    assertThat(Decimals.parseLong(Decimals.formatLong(value))).hasValue(value);
  }

  @Test
  void rejectsTextThatIsNotACanonicalInt64() {
    for (String text :
        List.of(
            "",
            "-",
            "-0",
            "01",
            "+1",
            " 1",
            "1.0",
            "9223372036854775808",
            "-9223372036854775809",
            "99999999999999999999")) {
      assertThat(Decimals.parseLong(text.getBytes(StandardCharsets.UTF_8))).as(text).isEmpty();
    }
  }
}
