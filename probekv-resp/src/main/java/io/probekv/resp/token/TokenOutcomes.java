package io.probekv.resp.token;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TxnToken;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The most recent outcomes of one loop's tokens. Every transaction adds one and few are looked up,
 * so they are rows of a ring, which retains no object for a commit. The rows of one hash bucket
 * form a chain from the newest to the oldest, so an eviction needs no update of the chain.
 */
final class TokenOutcomes {
  /** About 50,000 outcomes. A resend of an older commit gets {@code OUTCOME_UNKNOWN}. */
  private static final int MAX_BYTES = 8 << 20;

  private static final int INITIAL_CAPACITY = 64;

  // Each row has these fields.
  private static final int SECRET_HIGH = 0;
  private static final int SECRET_LOW = 1;
  private static final int AGE = 2;
  private static final int OWNER = 3;
  private static final int COMMIT_CHECKSUM = 4;
  private static final int PREVIOUS_SEQUENCE = 5;
  private static final int FIELD_COUNT = 6;

  private long[] rows = new long[INITIAL_CAPACITY * FIELD_COUNT];
  private String[] users = new String[INITIAL_CAPACITY];
  private Reply.@Nullable Failure[] failures = new Reply.Failure[INITIAL_CAPACITY];

  /** The sequence of each bucket's newest row, or one before {@link #firstSequence}. */
  private long[] newestSequences = new long[INITIAL_CAPACITY];

  // The rows have the sequences from firstSequence up to endSequence.
  private long firstSequence = 1;
  private long endSequence = 1;
  private long sizeBytes;

  void addOutcome(TxnToken token, TokenOutcome outcome) {
    if (endSequence - firstSequence == users.length) {
      growRing();
    }
    int index = getIndex(endSequence);
    int row = index * FIELD_COUNT;
    rows[row + SECRET_HIGH] = token.secretHigh();
    rows[row + SECRET_LOW] = token.secretLow();
    rows[row + AGE] = token.age();
    rows[row + OWNER] = encodeOwner(token);
    rows[row + COMMIT_CHECKSUM] = outcome.commitChecksum();
    users[index] = outcome.user();
    failures[index] = outcome.failure();
    linkRow(endSequence++);
    sizeBytes += outcome.estimateHeapBytes();
    while (sizeBytes > MAX_BYTES) {
      int evictedIndex = getIndex(firstSequence++);
      sizeBytes -= getOutcome(evictedIndex).estimateHeapBytes();
      failures[evictedIndex] = null;
    }
  }

  @Nullable TokenOutcome findOutcome(TxnToken token) {
    long sequence = newestSequences[getIndex(token.secretHigh())];
    while (sequence >= firstSequence) {
      int row = getIndex(sequence) * FIELD_COUNT;
      if (rows[row + SECRET_HIGH] == token.secretHigh()
          && rows[row + SECRET_LOW] == token.secretLow()
          && rows[row + AGE] == token.age()
          && rows[row + OWNER] == encodeOwner(token)) {
        return getOutcome(getIndex(sequence));
      }
      sequence = rows[row + PREVIOUS_SEQUENCE];
    }
    return null;
  }

  private TokenOutcome getOutcome(int index) {
    return new TokenOutcome(
        users[index], failures[index], rows[index * FIELD_COUNT + COMMIT_CHECKSUM]);
  }

  /** Returns the row of a sequence, or the bucket of a secret, which is random. */
  private int getIndex(long value) {
    return (int) value & (users.length - 1);
  }

  private void linkRow(long sequence) {
    int row = getIndex(sequence) * FIELD_COUNT;
    int bucket = getIndex(rows[row + SECRET_HIGH]);
    rows[row + PREVIOUS_SEQUENCE] = newestSequences[bucket];
    newestSequences[bucket] = sequence;
  }

  /** Two copies of a full ring have each row at its index in a ring twice the size. */
  private void growRing() {
    int capacity = users.length;
    rows = Arrays.copyOf(rows, 2 * rows.length);
    System.arraycopy(rows, 0, rows, capacity * FIELD_COUNT, capacity * FIELD_COUNT);
    users = Arrays.copyOf(users, 2 * capacity);
    System.arraycopy(users, 0, users, capacity, capacity);
    failures = Arrays.copyOf(failures, 2 * capacity);
    System.arraycopy(failures, 0, failures, capacity, capacity);
    newestSequences = new long[2 * capacity];
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      linkRow(sequence);
      failures[getIndex(sequence + capacity)] = null;
    }
  }

  private static long encodeOwner(TxnToken token) {
    return (long) token.serverId() << Integer.SIZE | Integer.toUnsignedLong(token.loopIndex());
  }
}
