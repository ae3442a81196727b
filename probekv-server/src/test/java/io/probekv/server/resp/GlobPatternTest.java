package io.probekv.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
}
