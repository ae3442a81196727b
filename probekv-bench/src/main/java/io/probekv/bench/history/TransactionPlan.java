package io.probekv.bench.history;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;

/**
 * The operations of one attempt. Reads are sent one at a time and in order; writes go with the
 * commit.
 */
public record TransactionPlan(
    Kind kind, List<ReadStep> reads, List<Mutation> mutations, int lockTimeoutMs, int timeoutMs) {
  /** Creates a plan with the server's default timeouts. */
  public TransactionPlan(Kind kind, List<ReadStep> reads, List<Mutation> mutations) {
    this(kind, reads, mutations, 0, 0);
  }

  /** How an attempt reads and how it ends. */
  public enum Kind {
    /** Takes locks and commits. */
    LOCKING,
    /** Takes locks and rolls back. */
    ROLLBACK,
    /** Reads a snapshot in a read-only transaction. */
    READ_ONLY,
    /** Reads a snapshot in a single autocommit request. */
    GET,
    /** Sends its mutations in one request, under an idempotency key of its own. */
    EXECUTE,
    /** Sends the request of an earlier {@link #EXECUTE} again, whether or not that has ended. */
    RESEND,
    /** Sends other mutations under the idempotency key of a decided {@link #EXECUTE}. */
    KEY_REUSE
  }

  /** One read request, or one scan with all of its pages. */
  public sealed interface ReadStep {}

  /** Reads {@code keys} in one request. */
  public record ReadKeys(boolean exclusive, List<Key> keys) implements ReadStep {}

  /** Reads every key that starts with {@code prefix}. */
  public record ScanPrefix(Key prefix, int pageKeys) implements ReadStep {}

  /** An operation of the commit, which may depend on what the attempt read. */
  public sealed interface Mutation {}

  /** Appends the attempt's id to a list that it has read. */
  public record Append(Key key) implements Mutation {}

  /**
   * Overwrites a balance that it has read. The attempt commits without writes instead of
   * overdrawing an account.
   */
  public record Adjust(Key key, long delta) implements Mutation {}

  /** Sends {@code write} as it is. */
  public record BlindWrite(Write write) implements Mutation {}

  /** Sends {@code condition}, whose key is a list. An expected value must be acknowledged. */
  public record Require(Condition condition) implements Mutation {}
}
