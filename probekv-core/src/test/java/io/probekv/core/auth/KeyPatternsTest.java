package io.probekv.core.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.probekv.protocol.Key;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyPatternsTest {
  private static final String ALPHABET = "ab:-[]^\\*?";

  /** A class ends at its first ']' that is not escaped, as a reader of the pattern expects. */
  private static final Pattern TOKEN = Pattern.compile("\\[(\\^?+)((?:\\\\.|[^]])*+)]|\\\\?.");

  private static final Pattern CLASS_ITEM = Pattern.compile("\\\\(.)|(.)-(.)|(.)");

  @ParameterizedTest
  @ValueSource(strings = {"acct[:-][0-9]*", "a[_-]", "[a-\\]]", "[a-\u00e9]", "a[b", "a[b\\]"})
  void ambiguousClassIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> KeyPatterns.parseList(text));
  }

  @Test
  void everyAcceptedPatternAgreesWithARegularExpression() {
    Random random = new Random(1);
    int matchCount = 0;
    for (int round = 0; round < 30_000; round++) {
      String text = round % 2 == 0 ? createText(random, 8) : "[" + createText(random, 4) + "]*]";
      KeyPatterns patterns;
      try {
        patterns = KeyPatterns.parseList(text);
      } catch (IllegalArgumentException e) {
        assertThat(text).contains("[");
        continue;
      }
      Pattern expression = Pattern.compile(translatePattern(text));
      for (int index = 0; index < 30; index++) {
        String key = createText(random, 3);
        boolean expected = expression.matcher(key).matches();
        matchCount += expected ? 1 : 0;
        assertThat(patterns.allows(Key.of(key))).as("%s on %s", text, key).isEqualTo(expected);
      }
    }
    assertThat(matchCount).isGreaterThan(5000);
  }

  private static String createText(Random random, int maxLength) {
    return random
        .ints(1 + random.nextInt(maxLength), 0, ALPHABET.length())
        .mapToObj(index -> ALPHABET.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static String translatePattern(String text) {
    return TOKEN
        .matcher(text)
        .results()
        .map(KeyPatternsTest::translateToken)
        .collect(Collectors.joining());
  }

  private static String translateToken(MatchResult token) {
    if (token.group(2) != null) {
      String members =
          CLASS_ITEM
              .matcher(token.group(2))
              .results()
              .flatMapToInt(KeyPatternsTest::listMembers)
              .mapToObj(member -> String.format("\\x%02x", member))
              .collect(Collectors.joining());
      // No key has the byte 0, which keeps the class from being empty.
      return "[" + token.group(1) + "\\x00" + members + "]";
    }
    return switch (token.group()) {
      case "*" -> ".*";
      case "?" -> ".";
      default -> Pattern.quote(token.group().substring(token.group().length() - 1));
    };
  }

  private static IntStream listMembers(MatchResult item) {
    char last = item.group().charAt(item.group().length() - 1);
    char first = item.group(2) == null ? last : item.group(2).charAt(0);
    return IntStream.rangeClosed(Math.min(first, last), Math.max(first, last));
  }
}
