package io.probekv.protocol.wire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one type, without an envelope. It is public only because the class that {@link
 * RecordCodecGenerator} writes is in its record's package. Use {@link Codec}.
 */
public abstract class TypeCodec {
  /** A list starts no larger than this, so a false count cannot allocate more than its elements. */
  private static final int MAX_INITIAL_CAPACITY = 1024;

  protected TypeCodec() {}

  public abstract void writeValue(WireWriter output, Object value);

  /** May throw any runtime exception for bad input. */
  public abstract Object readValue(WireReader input);

  /** Like {@link #readValue}, but bad input throws only {@link MalformedMessageException}. */
  final Object readChecked(WireReader input) {
    try {
      return readValue(input);
    } catch (MalformedMessageException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new MalformedMessageException("invalid component: " + e.getMessage(), e);
    }
  }

  /** Writes and returns whether {@code value} is not null. */
  protected static boolean writePresence(WireWriter output, @Nullable Object value) {
    output.writeBoolean(value != null);
    return value != null;
  }

  /** Returns an empty list, to which the caller adds {@code count} elements of {@code input}. */
  @SuppressWarnings("MixedMutabilityReturnType") // Only a reader that shares its buffer allows it.
  protected static List<Object> createList(WireReader input, int count) {
    return count == 0 && input.isBufferShared()
        ? Collections.emptyList()
        : new ArrayList<>(Math.min(count, MAX_INITIAL_CAPACITY));
  }
}
