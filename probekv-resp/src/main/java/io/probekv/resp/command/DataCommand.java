package io.probekv.resp.command;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.resp.codec.RespValue;
import java.util.List;
import java.util.stream.Stream;

/**
 * A command on keys, as the keys that it reads and a function of their values. The same form runs
 * alone, in a batch and in {@code MULTI}, and may be run again after an abort.
 *
 * @param writes the puts and blind adds that {@code body} may buffer
 * @param needsValues false if {@code body} uses only whether each key exists, and its lifetime
 */
public record DataCommand(
    Access access, List<Key> readKeys, List<Write> writes, Body body, boolean needsValues) {
  DataCommand(Access access, List<Key> readKeys, List<Write> writes, Body body) {
    this(access, readKeys, writes, body, !readKeys.isEmpty());
  }

  public DataCommand(Access access, List<Key> readKeys, Body body) {
    this(access, readKeys, List.of(), body);
  }

  DataCommand withoutValues() {
    return new DataCommand(access, readKeys, writes, body, false);
  }

  /** Returns the most values that the reply can have. No command that writes returns one. */
  public int getReturnedKeyCount() {
    return access == Access.READ ? readKeys.size() : 0;
  }

  /** Returns the written bytes, and 256 for each key. */
  public long estimateWorkBytes() {
    long sizeBytes = 256L * (readKeys.size() + writes.size());
    for (Write write : writes) {
      sizeBytes += write.getSizeBytes();
    }
    return sizeBytes;
  }

  public Stream<Key> streamKeys() {
    return Stream.concat(readKeys.stream(), writes.stream().map(Write::key));
  }

  public enum Access {
    READ,
    BLIND_WRITE,
    READ_FOR_UPDATE
  }

  public interface Body {
    /** Buffers the writes and returns the reply, given one state per read key. */
    RespValue evaluate(List<KeyState> states, WriteBuffer buffer);
  }
}
