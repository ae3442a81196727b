package io.probekv.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElementLimitTest {
  public record Lists(List<String> first, List<String> second, @Since(2) List<String> added) {}

  private static final Codec<Lists> CODEC = Codec.of(Lists.class);

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void limitCoversAllListsOfAMessageAndItsEnvelope(int addedCount) {
    Lists value = new Lists(List.of("a", "b"), List.of("c"), Collections.nCopies(addedCount, "d"));
    WireReader input = new WireReader(CODEC.encode(value));
    WireReader limitedInput = input.duplicate();
    int elementCount = 3 + addedCount + /* sections */ Integer.signum(addedCount);
    input.limitElements(elementCount);
    limitedInput.limitElements(elementCount - 1);

    assertThat(CODEC.read(input)).isEqualTo(value);
    assertThatThrownBy(() -> CODEC.read(limitedInput))
        .isInstanceOf(MalformedMessageException.class);
    assertThat(limitedInput.hasExceededElementLimit()).isTrue();
  }
}
