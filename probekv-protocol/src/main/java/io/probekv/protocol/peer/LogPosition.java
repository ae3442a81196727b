package io.probekv.protocol.peer;

/**
 * The term and index of a log entry. The greater last position belongs to the more up-to-date log.
 */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position of a replica that holds nothing. */
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }
}
