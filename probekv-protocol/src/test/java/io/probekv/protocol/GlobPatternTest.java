package io.probekv.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The patterns of {@code SCAN MATCH}. */
class GlobPatternTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          a*b*c,    a,  axbxbc, axbxcb
          *a*a*b,   '', aaaab,  aaaaa
          a?c,      a,  abc,    ac
          [c-a]x,   '', bx,     dx
          k[^ab],   k,  kc,     kb
          k[a\\]],  k,  k],     kb
          k[ab,     k,  kb,     kab
          k\\*,     k,  k*,     kx
          key,      key, key,   keys
          """)
  void patternHasItsPrefixAndMatchesOnlyItsKeys(
      String text, String prefix, String matchingKey, String otherKey) {
    GlobPattern pattern = new GlobPattern(text.getBytes(UTF_8));
    assertThat(new String(pattern.getLiteralPrefix(), UTF_8)).isEqualTo(prefix);
    assertThat(pattern.matches(matchingKey.getBytes(UTF_8))).isTrue();
    assertThat(pattern.matches(otherKey.getBytes(UTF_8))).isFalse();
  }

  @Test
  void randomPatternsOfEveryLengthAgreeWithRegularExpressions() {
    Random random = new Random(1);
    List<String> elements = List.of("a", "a", "a", "b", "?", "?", "?", "[ab]", "[^a]");
    int matchCount = 0;
    for (int round = 0; round < 3000; round++) {
      StringBuilder text = new StringBuilder();
      StringBuilder key = new StringBuilder();
      for (int length = 1 + random.nextInt(125); text.length() < length; ) {
        String element =
            random.nextInt(length) < 3 ? "*" : elements.get(random.nextInt(elements.size()));
        text.append(element);
        key.append(
            element.equals("*") ? "ab".repeat(random.nextInt(3)) : element.equals("a") ? "a" : "b");
      }
      if (random.nextBoolean()) {
        key.insert(random.nextInt(key.length() + 1), 'a');
      }
      boolean expected =
          key.toString().matches(text.toString().replace("*", ".*").replace('?', '.'));
      matchCount += expected ? 1 : 0;

      assertThat(
              new GlobPattern(text.toString().getBytes(UTF_8))
                  .matches(key.toString().getBytes(UTF_8)))
          .as("%s on %s", text, key)
          .isEqualTo(expected);
    }
    assertThat(matchCount).isBetween(1000, 2900);
  }
}
