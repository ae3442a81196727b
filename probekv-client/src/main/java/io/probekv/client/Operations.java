package io.probekv.client;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Utf8;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the conditions and writes of {@link ProbeKvClient#execute(String, Operations)}. Conditions
 * see the state before the writes, and writes apply in order, as those of a {@link
 * TransactionWriter} do. Not thread-safe.
 *
 * <pre>{@code
 * new Operations()
 *     .ifAbsent("{customer:7}:frozen")
 *     .add("{customer:7}:balance", -500, 0)
 *     .add("{merchant:3}:balance", 500)
 * }</pre>
 */
public final class Operations {
  private final List<Operation> operations = new ArrayList<>();
  private final TransactionWriter writer = operations::add;

  /** Creates an empty list of operations. */
  public Operations() {}

  public Operations put(Key key, byte[] value) {
    writer.put(key, value);
    return this;
  }

  public Operations put(String key, byte[] value) {
    return put(Key.of(key), value);
  }

  /** Stores {@code value} as UTF-8. */
  public Operations put(String key, String value) {
    writer.put(key, value);
    return this;
  }

  /** Stores a value that expires {@code ttl} after the commit. */
  public Operations put(Key key, byte[] value, Duration ttl) {
    writer.put(key, value, ttl);
    return this;
  }

  public Operations put(String key, byte[] value, Duration ttl) {
    return put(Key.of(key), value, ttl);
  }

  /** Stores {@code value} as decimal text. */
  public Operations putLong(Key key, long value) {
    writer.putLong(key, value);
    return this;
  }

  public Operations putLong(String key, long value) {
    return putLong(Key.of(key), value);
  }

  public Operations delete(Key key) {
    writer.delete(key);
    return this;
  }

  public Operations delete(String key) {
    return delete(Key.of(key));
  }

  /** Adds to a counter. A missing key is 0. */
  public Operations add(Key key, long delta) {
    writer.add(key, delta);
    return this;
  }

  public Operations add(String key, long delta) {
    return add(Key.of(key), delta);
  }

  /** Adds to a counter, on condition that the result is at least {@code floor}. */
  public Operations add(Key key, long delta, long floor) {
    writer.add(key, delta, floor);
    return this;
  }

  public Operations add(String key, long delta, long floor) {
    return add(Key.of(key), delta, floor);
  }

  /** Requires that {@code key} has exactly {@code value}. */
  public Operations ifEquals(Key key, byte[] value) {
    operations.add(new Condition.Equals(key, value.clone()));
    return this;
  }

  public Operations ifEquals(String key, byte[] value) {
    return ifEquals(Key.of(key), value);
  }

  public Operations ifEquals(String key, String value) {
    return ifEquals(key, Utf8.encodeText(value));
  }

  /** Requires that {@code key} does not exist. */
  public Operations ifAbsent(Key key) {
    operations.add(new Condition.Absent(key));
    return this;
  }

  public Operations ifAbsent(String key) {
    return ifAbsent(Key.of(key));
  }

  /** Requires that {@code key} exists. */
  public Operations ifExists(Key key) {
    operations.add(new Condition.Exists(key));
    return this;
  }

  public Operations ifExists(String key) {
    return ifExists(Key.of(key));
  }

  List<Operation> toList() {
    return List.copyOf(operations);
  }
}
