package io.probekv.protocol;

import io.probekv.protocol.wire.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A predicate on a key's value before the commit. A false one gives {@code CONDITION_FAILED}. */
public sealed interface Condition extends Operation {
  /** Returns why the condition is false for {@code value}, or null if it is true. */
  @Nullable String findViolation(byte @Nullable [] value);

  /** Likewise, for a value of {@code kind}. */
  default @Nullable String findViolation(byte @Nullable [] value, ValueKind kind) {
    return findViolation(value);
  }

  /**
   * The key has exactly this value, or an idempotency record whose {@link Outcome} has this name.
   */
  @Tag(16)
  record Equals(Key key, byte[] value) implements Condition {
    @Override
    public int getSizeBytes() {
      return key.getBytes().length + value.length;
    }

    @Override
    public @Nullable String findViolation(byte @Nullable [] actual) {
      return Arrays.equals(value, actual) ? null : "IFEQ " + key + " is false";
    }

    @Override
    public @Nullable String findViolation(byte @Nullable [] actual, ValueKind kind) {
      Outcome outcome =
          actual != null && kind == ValueKind.RECORD ? IdempotencyRecord.findOutcome(actual) : null;
      return outcome != null && Arrays.equals(value, Utf8.encodeText(outcome.name()))
          ? null
          : findViolation(actual);
    }
  }

  /** The key does not exist. */
  @Tag(17)
  record Absent(Key key) implements Condition {
    @Override
    public @Nullable String findViolation(byte @Nullable [] value) {
      return value == null ? null : "IFABSENT " + key + " is false";
    }
  }

  /** The key exists. */
  @Tag(18)
  record Exists(Key key) implements Condition {
    @Override
    public @Nullable String findViolation(byte @Nullable [] value) {
      return value != null ? null : "IFEXISTS " + key + " is false";
    }
  }

  /** The add would succeed. It stands for an add that a later put or delete replaced. */
  @Tag(19)
  record Addable(Write.Add add) implements Condition {
    @Override
    public Key key() {
      return add.key();
    }

    @Override
    public @Nullable String findViolation(byte @Nullable [] value) {
      return add.findViolation(value);
    }
  }
}
