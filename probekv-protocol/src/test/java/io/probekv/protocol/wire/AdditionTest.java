package io.probekv.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each release's declarations of one message, as that release would have them. */
@SuppressWarnings("SameNameButDifferent") // Releases keep the names of their types.
class AdditionTest {
  interface V1 {
    enum Color {
      RED,
      GREEN
    }

    record Item(int id, Color color) {}

    sealed interface Message {
      @Tag(1)
      record Order(List<Item> items, String name) implements Message {}
    }
  }

  interface V2 {
    record Item(int id, @Since(value = 2, ignorable = true) long hint, V1.Color color) {}

    sealed interface Message {
      @Tag(1)
      record Order(
          List<Item> items, String name, @Since(value = 2, ignorable = true) @Nullable Item gift)
          implements Message {}
    }
  }

  interface V3 {
    enum Color {
      RED,
      GREEN,
      @Since(3)
      BLUE
    }

    record Item(
        int id,
        @Since(value = 2, ignorable = true) long hint,
        Color color,
        @Since(value = 3, ignorable = true) String note) {}

    sealed interface Message {
      @Tag(1)
      record Order(
          @Since(3) List<Item> extras,
          List<Item> items,
          String name,
          @Since(value = 2, ignorable = true) @Nullable Item gift)
          implements Message {}

      @Since(3)
      @Tag(2)
      record Cancel(int id) implements Message {}
    }
  }

  record Stamp(@Fixed long id) {}

  record NextStamp(@Fixed long id, @Since(value = 2, ignorable = true) int hint) {}

  private static final Codec<V1.Message> CODEC_1 = Codec.of(V1.Message.class);
  private static final Codec<V2.Message> CODEC_2 = Codec.of(V2.Message.class);
  private static final Codec<V3.Message> CODEC_3 = Codec.of(V3.Message.class);
  private static final V3.Item DEFAULT_ITEM = new V3.Item(7, 0, V3.Color.GREEN, "");
  private static final V3.Item EXTENDED_ITEM = new V3.Item(8, 300, V3.Color.RED, "note");
  private static final V3.Message ORDER_3 =
      new V3.Message.Order(
          List.of(),
          List.of(DEFAULT_ITEM, EXTENDED_ITEM),
          "a",
          new V3.Item(9, 5, V3.Color.RED, "gift"));
  private static final V1.Message ORDER_1 =
      new V1.Message.Order(
          List.of(new V1.Item(7, V1.Color.GREEN), new V1.Item(8, V1.Color.RED)), "a");
  private static final List<V3.Message> MESSAGES_THAT_NEED_VERSION_3 =
      List.of(
          new V3.Message.Cancel(0),
          new V3.Message.Order(List.of(EXTENDED_ITEM), List.of(), "", null),
          new V3.Message.Order(List.of(), List.of(new V3.Item(1, 0, V3.Color.BLUE, "")), "", null));

  @Test
  void additionsAtTheirDefaultsKeepTheOldBytes() {
    V3.Message order = new V3.Message.Order(List.of(), List.of(DEFAULT_ITEM), "a", null);
    byte[] oldBytes =
        CODEC_1.encode(new V1.Message.Order(List.of(new V1.Item(7, V1.Color.GREEN)), "a"));
    assertThat(CODEC_3.encode(order)).isEqualTo(oldBytes);
    assertThat(CODEC_3.read(new WireReader(oldBytes), 3)).isEqualTo(order);
  }

  @Test
  void eachReleaseReadsTheComponentsThatItKnows() {
    byte[] bytes = CODEC_3.encode(ORDER_3);
    assertThat(CODEC_3.read(new WireReader(bytes), 3)).isEqualTo(ORDER_3);
    assertThat(CODEC_2.read(new WireReader(bytes), 2))
        .isEqualTo(
            new V2.Message.Order(
                List.of(new V2.Item(7, 0, V1.Color.GREEN), new V2.Item(8, 300, V1.Color.RED)),
                "a",
                new V2.Item(9, 5, V1.Color.RED)));
    assertThat(CODEC_1.read(new WireReader(bytes), 1)).isEqualTo(ORDER_1);
  }

  @Test
  void readingAtAnOlderVersionDropsNewerComponents() {
    V3.Message message = CODEC_3.read(new WireReader(CODEC_3.encode(ORDER_3)), 1);
    assertThat(CODEC_3.encode(message)).isEqualTo(CODEC_1.encode(ORDER_1));
  }

  @Test
  void envelopeHasAFixedLayout() {
    V2.Message order = new V2.Message.Order(List.of(new V2.Item(7, 9, V1.Color.RED)), "", null);
    assertThat(CODEC_2.encode(order)).containsExactly(0xFF, 0, 1, 5, 1, 1, 7, 0, 0, 1, 2, 2, 9, 0);
  }

  @Test
  void envelopesAndPlainValuesShareAStream() {
    WireWriter output = new WireWriter(4);
    CODEC_3.write(output, ORDER_3);
    CODEC_1.write(output, ORDER_1);
    CODEC_3.write(output, ORDER_3);
    WireReader input = new WireReader(output.toByteArray());
    for (int i = 0; i < 3; i++) {
      assertThat(CODEC_1.read(input, 1)).isEqualTo(ORDER_1);
    }
    assertThat(input.hasRemaining()).isFalse();
  }

  @Test
  void olderReaderRefusesWhatItMayNotSkip() {
    for (V3.Message message : MESSAGES_THAT_NEED_VERSION_3) {
      byte[] bytes = CODEC_3.encode(message);
      assertThat(CODEC_3.read(new WireReader(bytes), 3)).isEqualTo(message);
      for (Codec<?> codec : List.of(CODEC_2, CODEC_3)) {
        assertThatThrownBy(() -> codec.read(new WireReader(bytes), 2))
            .isInstanceOf(UnsupportedVersionException.class)
            .hasMessageContaining("needs cluster version 3, but its reader is at version 2");
      }
    }
  }

  @Test
  void understatedVersionDoesNotAdmitAnAddition() {
    for (V3.Message message :
        List.of(MESSAGES_THAT_NEED_VERSION_3.get(0), MESSAGES_THAT_NEED_VERSION_3.get(2))) {
      byte[] bytes = CODEC_3.encode(message);
      bytes[2] = 1;
      assertThatThrownBy(() -> CODEC_3.read(new WireReader(bytes), 2))
          .isInstanceOf(UnsupportedVersionException.class);
    }
  }

  @Test
  void failedWriteLeavesNoAdditionBehind() {
    WireWriter output = new WireWriter(4);
    V3.Message invalid =
        new V3.Message.Order(List.of(), Arrays.asList(EXTENDED_ITEM, null), "", null);
    assertThatThrownBy(() -> CODEC_3.write(output, invalid))
        .isInstanceOf(NullPointerException.class);
    output.truncate(0);
    CODEC_1.write(output, ORDER_1);
    assertThat(output.toByteArray()).isEqualTo(CODEC_1.encode(ORDER_1));
  }

  @Test
  void leadingFixedLongIsNeverMistakenForAnEnvelope() {
    Codec<Stamp> codec = Codec.of(Stamp.class);
    assertThat(codec.encode(new Stamp(0xFF00_0000_0000_0001L))).hasSize(Long.BYTES);
    for (long id : new long[] {0xFF00_0000_0000_0000L, 0xFF00_0000_0000_0001L, 5}) {
      assertThat(codec.decode(codec.encode(new Stamp(id)))).isEqualTo(new Stamp(id));
      byte[] nextBytes = Codec.of(NextStamp.class).encode(new NextStamp(id, 1));
      assertThat(codec.read(new WireReader(nextBytes), 1)).isEqualTo(new Stamp(id));
      assertThat(codec.openBody(nextBytes).readFixedLong()).isEqualTo(id);
    }
  }

  @Test
  void damagedEnvelopeIsRejectedOrSurvivesARoundTrip() {
    byte[] original = CODEC_3.encode(ORDER_3);
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Arrays.copyOf(original, original.length - random.nextInt(2));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(i % 2 == 0 ? 4 : 256);
      V3.Message message;
      try {
        message = CODEC_3.read(new WireReader(bytes), 3);
      } catch (MalformedMessageException e) {
        rejectedCount++;
        continue;
      }
      assertThat(CODEC_3.read(new WireReader(CODEC_3.encode(message)), 3)).isEqualTo(message);
    }
    assertThat(rejectedCount).isBetween(10_000, 19_000);
  }
}
