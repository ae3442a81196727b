package io.probekv.bench.history;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;

/**
 * The operations of one attempt. Reads are sent one at a time and in order; writes go with the
 * commit.
 */
public record TransactionPlan(
    Kind kind, List<ReadStep> reads, List<Mutation> mutations, int lockTimeoutMs) {
  /** How an attempt reads and how it ends. */
  public enum Kind {
    /** Takes locks and commits. */
    LOCKING,
    /** Takes locks and rolls back. */
    ROLLBACK,
    /** Reads a snapshot in a read-only transaction. */
    READ_ONLY,
    /** Reads a snapshot in a single autocommit request. */
    GET
  }

  /** One read request, or one scan with all of its pages. */
  public sealed interface ReadStep {}

  /** Reads {@code keys} in one request. */
  public record ReadKeys(boolean exclusive, List<Key> keys) implements ReadStep {}

  /** Reads every key that starts with {@code prefix}. */
  public record ScanPrefix(Key prefix, int pageKeys) implements ReadStep {}

  /** A write, which may depend on what the attempt read. */
  public sealed interface Mutation {}

  /** Appends the attempt's id to a list that it has read. */
  public record Append(Key key) implements Mutation {}

  /**
   * Overwrites a balance that it has read. The attempt rolls back instead of overdrawing an
   * account.
   */
  public record Adjust(Key key, long delta) implements Mutation {}

  /** Sends {@code write} as it is. */
  public record BlindWrite(Write write) implements Mutation {}
}
