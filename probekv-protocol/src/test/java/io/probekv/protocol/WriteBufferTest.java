package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
  private static final Key KEY = Key.of("k");

  @Test
  void mergedWritesMatchSequentialExecution() {
    int failureCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      Long initial = random.nextInt(5) == 0 ? null : (Long) random.nextLong(20);
      List<Write> writes = new ArrayList<>();
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        writes.add(drawWrite(random));
      }
      String expected = executeSequentially(initial, writes);
      assertThat(executeBuffered(initial, writes)).as("seed %d", seed).isEqualTo(expected);
      failureCount += expected.equals("CONDITION_FAILED") ? 1 : 0;
    }
    assertThat(failureCount).isBetween(1_000, 19_000);
  }

  @Test
  void failureOfMergedAddsNamesAnAddOfTheCaller() {
    List<String> values =
        List.of("text", "0", "" + (Long.MAX_VALUE - 12), "" + (Long.MIN_VALUE + 12));
    Set<String> reasons = new HashSet<>();
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      byte[] stored = values.get(random.nextInt(values.size())).getBytes(StandardCharsets.UTF_8);
      WriteBuffer buffer = new WriteBuffer();
      List<String> expectedMessages = new ArrayList<>();
      BigInteger sum = BigInteger.valueOf(Decimals.parseLong(stored).orElse(0));
      for (int count = 2 + random.nextInt(4); count > 0; count--) {
        long floor = random.nextInt(4) == 0 ? random.nextInt(-5, 5) : Write.NO_FLOOR;
        Write.Add add = new Write.Add(KEY, random.nextInt(-10, 10), floor);
        buffer.append(add);
        sum = sum.add(BigInteger.valueOf(add.delta()));
        if (stored[0] == 't') {
          expectedMessages.add(add.describeNonInteger());
        } else if (sum.bitLength() >= Long.SIZE) {
          expectedMessages.add(add.describeOverflow());
        }
        if (floor != Write.NO_FLOOR && sum.compareTo(BigInteger.valueOf(floor)) < 0) {
          expectedMessages.add(add.describeCrossedFloor());
        }
      }
      List<String> messages =
          Stream.concat(
                  buffer.getConditions().stream().map(check -> check.findViolation(stored)),
                  Stream.of(((Write.Add) buffer.getWrites().get(0)).findViolation(stored)))
              .filter(Objects::nonNull)
              .map(buffer::restoreMessage)
              .toList();
      assertThat(messages).as("seed %d", seed).isSubsetOf(expectedMessages);
      messages.forEach(message -> reasons.add(message.substring(message.indexOf(':'))));
    }
    assertThat(reasons).hasSize(3);
  }

  @Test
  void readIgnoresWritesBufferedAfterItStarted() {
    WriteBuffer buffer = new WriteBuffer();
    buffer.append(new Write.Add(KEY, 5, Write.NO_FLOOR));
    WriteBuffer.View view = buffer.createView(List.of(KEY));
    buffer.append(new Write.Delete(KEY));
    assertThat(view.hasPendingAdd()).isTrue();
    assertThat(view.applyWrites(List.of(Decimals.formatLong(1))).get(0)).asString().isEqualTo("6");
  }

  @Test
  void overflowFailsTheCondition() {
    Write maximum = new Write.Add(KEY, Long.MAX_VALUE, Write.NO_FLOOR);
    assertThat(executeBuffered(0L, List.of(maximum, maximum))).isEqualTo("CONDITION_FAILED");
    assertThat(executeBuffered(1L, List.of(maximum, new Write.Delete(KEY))))
        .isEqualTo("CONDITION_FAILED");
  }

  @Test
  void floorNearTheMinimumDoesNotWrapAround() {
    assertThat(
            executeBuffered(
                0L,
                List.of(
                    new Write.Add(KEY, 1, Long.MIN_VALUE + 1),
                    new Write.Add(KEY, -5, Write.NO_FLOOR))))
        .isEqualTo("-4");
  }

  @Test
  void sizeLimitCountsOnlyTheLatestValueOfEachKey() {
    WriteBuffer buffer = new WriteBuffer();
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    for (int i = 0; i < 40; i++) {
      buffer.append(new Write.Put(Key.of("k" + i % 8), value, 0));
    }
    assertThatThrownBy(() -> buffer.append(new Write.Put(KEY, value, 0)))
        .hasMessageStartingWith("transaction size in bytes");
  }

  private static Write drawWrite(Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> new Write.Delete(KEY);
      case 1 -> new Write.Put(KEY, Decimals.formatLong(random.nextInt(20)), 0);
      default ->
          new Write.Add(
              KEY,
              random.nextInt(-10, 10),
              random.nextBoolean() ? Write.NO_FLOOR : random.nextInt(-5, 5));
    };
  }

  private static String executeSequentially(Long initial, List<Write> writes) {
    Long value = initial;
    for (Write write : writes) {
      if (write instanceof Write.Add add) {
        value = (value == null ? 0 : value) + add.delta();
        if (value < add.floor()) {
          return "CONDITION_FAILED";
        }
      } else {
        value =
            write instanceof Write.Put put
                ? Long.valueOf(new String(put.value(), StandardCharsets.UTF_8))
                : null;
      }
    }
    return String.valueOf(value);
  }

  private static String executeBuffered(Long initial, List<Write> writes) {
    byte[] stored = initial == null ? null : Decimals.formatLong(initial);
    try {
      WriteBuffer buffer = new WriteBuffer();
      writes.forEach(buffer::append);
      if (buffer.getConditions().stream().anyMatch(c -> c.findViolation(stored) != null)) {
        return "CONDITION_FAILED";
      }
      byte[] result =
          buffer.createView(List.of(KEY)).applyWrites(Collections.singletonList(stored)).get(0);
      return result == null ? "null" : new String(result, StandardCharsets.UTF_8);
    } catch (RequestException e) {
      return e.getCode().name();
    }
  }
}
