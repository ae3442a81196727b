package io.probekv.client;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.Write;
import java.time.Duration;

/**
 * The writes of a transaction. They are buffered, visible to its later reads, and sent with the
 * commit. A write that exceeds a limit throws {@link ProbeKvException} and aborts the transaction.
 */
public interface TransactionWriter {
  /** Buffers {@code write}. The caller must not modify its arrays afterwards. */
  void write(Write write);

  default void put(Key key, byte[] value) {
    write(new Write.Put(key, value.clone(), 0));
  }

  default void put(String key, byte[] value) {
    put(Key.of(key), value);
  }

  /** Stores {@code value} as UTF-8. */
  default void put(String key, String value) {
    put(key, Utf8.encodeText(value));
  }

  /** Stores a value that expires {@code ttl} after the commit. */
  default void put(Key key, byte[] value, Duration ttl) {
    Arguments.requireRange("ttl in ms", ttl.toMillis(), 1, Limits.MAX_TTL_MS);
    write(new Write.Put(key, value.clone(), ttl.toMillis()));
  }

  default void put(String key, byte[] value, Duration ttl) {
    put(Key.of(key), value, ttl);
  }

  /** Stores {@code value} as decimal text, the form that {@code add} and {@code getLong} expect. */
  default void putLong(Key key, long value) {
    write(new Write.Put(key, Decimals.formatLong(value), 0));
  }

  default void putLong(String key, long value) {
    putLong(Key.of(key), value);
  }

  default void delete(Key key) {
    write(new Write.Delete(key));
  }

  default void delete(String key) {
    delete(Key.of(key));
  }

  /**
   * Adds to a counter without reading it, so concurrent adds do not wait for each other. A missing
   * key is 0.
   */
  default void add(Key key, long delta) {
    add(key, delta, Write.NO_FLOOR);
  }

  default void add(String key, long delta) {
    add(Key.of(key), delta);
  }

  /**
   * Adds to a counter. The transaction fails with {@code CONDITION_FAILED} if the result is below
   * {@code floor}.
   */
  default void add(Key key, long delta, long floor) {
    write(new Write.Add(key, delta, floor));
  }

  default void add(String key, long delta, long floor) {
    add(Key.of(key), delta, floor);
  }
}
