package io.probekv.protocol.feed;

import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link FeedRequest}. */
public sealed interface FeedReply {
  /** The receiver does not lead the shard. {@code leaderId} is 0 if it knows no leader. */
  @Tag(0)
  record Redirect(int leaderId) implements FeedReply {}

  /**
   * The leader's answer.
   *
   * @param page null unless the request was a read and the shard still has what it asked for
   */
  @Tag(1)
  record Result(FeedStatus status, @Nullable Page page) implements FeedReply {}

  /** Every matching entry after the requested position and up to {@code end}, in order. */
  record Page(List<FeedEntry> entries, FeedPosition end) {}
}
