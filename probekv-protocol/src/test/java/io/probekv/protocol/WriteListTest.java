package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Fuzzes the encoded list and its cursor against the codec of {@code List<Write>}. */
final class WriteListTest {
  record Decoded(int before, List<Write> writes, long after) {}

  record Encoded(int before, WriteList writes, long after) {}

  private static final Codec<Decoded> DECODED = Codec.of(Decoded.class);
  private static final Codec<Encoded> ENCODED = Codec.of(Encoded.class);
  private static final int ITERATION_COUNT = 20_000;

  private final Random random = new Random(1);
  private final WriteCursor cursor = new WriteCursor();

  @Test
  void hasTheBytesAndTheFieldsOfAListOfWrites() {
    for (int i = 0; i < ITERATION_COUNT; i++) {
      List<Write> writes = createWrites(i % 5000 == 0 ? 3000 : random.nextInt(6));
      byte[] bytes = encodeWrites(writes);
      assertThat(ENCODED.encode(new Encoded(1, WriteList.copyOf(writes), 2))).isEqualTo(bytes);
      Encoded message = ENCODED.decode(bytes);
      assertThat(ENCODED.encode(message)).isEqualTo(bytes);
      assertSameWrites(message.writes(), writes);
      Encoded shared = ENCODED.decode(new WireReader(bytes).shareBuffer());
      assertThat(ENCODED.encode(shared)).isEqualTo(bytes);
      assertSameWrites(shared.writes(), writes);
      WriteList detached = shared.writes().detachBuffer();
      Arrays.fill(bytes, (byte) 0);
      assertSameWrites(detached, writes);
    }
  }

  @Test
  void acceptsAndRefusesTheSameCorruptInput() {
    int refusedCount = 0;
    for (int i = 0; i < 5 * ITERATION_COUNT; i++) {
      byte[] bytes = corruptBytes(encodeWrites(createWrites(1 + random.nextInt(4))));
      int version = ClusterVersions.FIRST + random.nextInt(3);
      Decoded expected = tryDecode(DECODED, bytes, version);
      Encoded actual = tryDecode(ENCODED, bytes, version);
      assertThat(actual == null).isEqualTo(expected == null);
      if (actual == null || expected == null) {
        refusedCount++;
      } else {
        assertThat(actual.after()).isEqualTo(expected.after());
        assertSameWrites(actual.writes(), expected.writes());
        assertSameWrites(ENCODED.decode(ENCODED.encode(actual)).writes(), expected.writes());
      }
    }
    assertThat(refusedCount).isBetween(ITERATION_COUNT, 4 * ITERATION_COUNT);
  }

  @Test
  void selectsAndCopiesSubsets() {
    WriteList.Builder builder = new WriteList.Builder();
    for (int i = 0; i < ITERATION_COUNT; i++) {
      List<Write> writes = createWrites(random.nextInt(8));
      WriteList list = ENCODED.decode(new WireReader(encodeWrites(writes)).shareBuffer()).writes();
      int[] groups = random.ints(writes.size(), 0, 2).toArray();
      List<Write> expected = new ArrayList<>();
      for (cursor.reset(list); cursor.next(); ) {
        Write write = writes.get(cursor.getIndex());
        if (random.nextBoolean()) {
          assertThat(cursor.getSlot()).isEqualTo(write.key().getSlot());
        }
        if (groups[cursor.getIndex()] == 1) {
          expected.add(write);
          builder.appendCopy(cursor);
        }
      }
      int[] indexes =
          IntStream.range(0, groups.length).filter(index -> groups[index] == 1).toArray();
      for (WriteList subset :
          List.of(list.select(indexes, indexes.length, new WriteCursor()), builder.build())) {
        assertSameWrites(subset, expected);
        assertThat(ENCODED.encode(new Encoded(1, subset, 2))).isEqualTo(encodeWrites(expected));
      }
    }
  }

  @Test
  void movesWritesToStripesWithoutChangingTheSource() {
    for (int i = 0; i < ITERATION_COUNT; i++) {
      List<Write> writes = createWrites(1 + random.nextInt(8));
      WriteList source =
          ENCODED.decode(new WireReader(encodeWrites(writes)).shareBuffer()).writes();
      List<Write> expected = new ArrayList<>(writes);
      WriteList.StripeEditor editor = new WriteList.StripeEditor(source);
      for (int index = 0; index < writes.size(); index++) {
        if (writes.get(index) instanceof Write.Add add && !add.key().isStripe()) {
          int stripeIndex = random.nextInt(3) * random.nextInt(Key.MAX_STRIPE_COUNT / 2);
          editor.setStripe(index, add.key(), stripeIndex);
          expected.set(
              index, new Write.Add(add.key().getStripe(stripeIndex), add.delta(), add.floor()));
        }
      }
      WriteList moved = editor.build();

      assertSameWrites(source, writes);
      assertSameWrites(moved, expected);
      assertSameWrites(moved.detachBuffer(), expected);
      assertThat(ENCODED.encode(new Encoded(1, moved, 2))).isEqualTo(encodeWrites(expected));
      int lastIndex = writes.size() - 1;
      assertSameWrites(
          moved.select(new int[] {lastIndex}, 1, cursor), List.of(expected.get(lastIndex)));
    }
  }

  private void assertSameWrites(WriteList actual, List<Write> expected) {
    assertThat(encodeWrites(new ArrayList<>(actual))).isEqualTo(encodeWrites(expected));
    assertThat(actual.getSizeBytes())
        .isEqualTo(expected.stream().mapToLong(Write::getSizeBytes).sum());
    cursor.reset(actual);
    for (Write write : expected) {
      assertThat(cursor.next()).isTrue();
      Write.Add add = write.asAdd();
      assertThat(
              cursor.hasSameKey(write.key())
                  && cursor.getSlot() == write.key().getSlot()
                  && cursor.toKey().equals(write.key())
                  && cursor.getSizeBytes() == write.getSizeBytes()
                  && cursor.isPut() == write instanceof Write.Put
                  && cursor.isDelete() == write instanceof Write.Delete
                  && cursor.isAdd() == write instanceof Write.Add
                  && actual.locksAsAdd(cursor.getIndex()) == (add != null)
                  && cursor.locksAsAdd() == (add != null)
                  && (add == null
                      || (cursor.getDelta() == add.delta() && cursor.getFloor() == add.floor())))
          .as("the cursor at %s", write)
          .isTrue();
    }
    assertThat(cursor.next()).isFalse();
  }

  private static byte[] encodeWrites(List<Write> writes) {
    return DECODED.encode(new Decoded(1, writes, 2));
  }

  private static <T> @Nullable T tryDecode(Codec<T> codec, byte[] bytes, int version) {
    try {
      return codec.read(new WireReader(bytes), version);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  private byte[] corruptBytes(byte[] bytes) {
    if (random.nextInt(8) == 0) {
      return Arrays.copyOf(bytes, random.nextInt(bytes.length));
    }
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
    }
    return bytes;
  }

  private List<Write> createWrites(int count) {
    boolean hasAdditions = random.nextInt(4) == 0;
    return IntStream.range(0, count).mapToObj(unused -> createWrite(hasAdditions)).toList();
  }

  private Write createWrite(boolean mayBeAddition) {
    Key key = Key.wrap(createBytes());
    key = random.nextInt(4) == 0 ? key.getStripe(1 + random.nextInt(Key.MAX_STRIPE_COUNT)) : key;
    ValueKind kind = ValueKind.fromByte(random.nextInt(mayBeAddition ? 6 : 4));
    return switch (random.nextInt(mayBeAddition ? 5 : 3)) {
      case 0 -> new Write.Put(key, createBytes(), createLong(), kind);
      case 1 -> new Write.Delete(key);
      case 2 -> new Write.Add(key, createLong(), createLong());
      case 3 -> new Write.AddStripes(key, random.nextInt(), 7, createLong(), createLong());
      default -> new Write.AddEpochSums(key, 1, 300, createLong(), createLong(), createBytes());
    };
  }

  private long createLong() {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private byte[] createBytes() {
    byte[] bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 24)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(5) == 0 ? '{' + random.nextInt(3) : random.nextInt());
    }
    return bytes;
  }
}
