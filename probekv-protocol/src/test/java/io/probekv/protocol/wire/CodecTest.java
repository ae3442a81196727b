package io.probekv.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Shape {
    @Tag(3)
    record Point(int x, @Fixed long y) implements Shape {}

    @Tag(200)
    record Empty() implements Shape {}
  }

  record Sample(
      boolean flag,
      long count,
      String text,
      ErrorCode code,
      @Nullable Key key,
      List<Shape> shapes,
      List<@Nullable String> names) {}

  private static final Codec<Sample> CODEC = Codec.of(Sample.class);
  private static final Sample SAMPLE =
      new Sample(
          true,
          Long.MIN_VALUE,
          "çay",
          ErrorCode.OVERLOADED,
          Key.of("{a}:b"),
          List.of(new Shape.Point(-1, 7), new Shape.Empty()),
          Arrays.asList("x", null));

  @Test
  void decodesWhatItEncodes() {
    assertThat(CODEC.decode(CODEC.encode(SAMPLE))).isEqualTo(SAMPLE);
  }

  @Test
  void writesTagThenComponentsInDeclarationOrder() {
    assertThat(Codec.of(Shape.class).encode(new Shape.Point(300, 2)))
        .containsExactly(3, 0xAC, 2, 0, 0, 0, 0, 0, 0, 0, 2);
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    byte[] encoded = CODEC.encode(SAMPLE);
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] input = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> CODEC.decode(input)).isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  @Test
  void rejectsUnknownTag() {
    assertThatThrownBy(() -> Codec.of(Shape.class).decode(new byte[] {4}))
        .hasMessage("unknown tag 4");
  }
}
