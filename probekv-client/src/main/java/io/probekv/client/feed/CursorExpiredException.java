package io.probekv.client.feed;

/** The cluster no longer has every commit after a subscription's cursor. */
public final class CursorExpiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CursorExpiredException(long cursorTimestamp, long startTimestamp) {
    super(
        "the cursor, at "
            + FeedCursor.toInstant(cursorTimestamp)
            + ", is beyond the retention: the change feed has only the commits after "
            + FeedCursor.toInstant(startTimestamp));
  }
}
