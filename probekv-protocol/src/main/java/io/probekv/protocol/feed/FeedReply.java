package io.probekv.protocol.feed;

import io.probekv.protocol.KeyView;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link FeedRequest}. */
public sealed interface FeedReply {
  default long computePageBytes() {
    return this instanceof Result result && result.page() != null
        ? result.page().computeSizeBytes()
        : 0;
  }

  /** The receiver does not lead the shard. {@code leaderId} is 0 if it knows no leader. */
  @Tag(0)
  record Redirect(int leaderId) implements FeedReply {}

  /**
   * The leader's answer.
   *
   * @param page null unless the request was a read and the shard still has what it asked for
   */
  @Tag(1)
  record Result(FeedStatus status, @Nullable Page page) implements FeedReply {
    /** Returns whether the page ends before the resolved timestamp, so more can be read at once. */
    public boolean isTruncated() {
      return page != null && page.end().getCompleteTimestamp() < status.resolvedTimestamp();
    }
  }

  /**
   * Every matching entry after the requested position and up to {@code end}, in order.
   *
   * @param encodedEntries replaces {@code entries}. Only a server that can stream sends it.
   * @param hasDeferredEntry whether it ends before an entry, for {@link
   *     FeedRequest.Read#defersLargeEntries}
   */
  record Page(
      List<FeedEntry> entries,
      FeedPosition end,
      @Since(value = ClusterVersions.THIRD, ignorable = true) byte @Nullable [] encodedEntries,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean hasDeferredEntry) {
    public Page(List<FeedEntry> entries, FeedPosition end, byte @Nullable [] encodedEntries) {
      this(entries, end, encodedEntries, false);
    }

    public List<FeedEntry> listEntries() {
      return encodedEntries == null ? entries : EntryCursor.decodeEntries(encodedEntries);
    }

    /** Returns the page with only the writes to the keys that are {@code isSelected}. */
    public Page selectKeys(Predicate<KeyView> isSelected) {
      List<FeedEntry> selected = new ArrayList<>();
      for (FeedEntry entry : listEntries()) {
        FeedEntry part = entry.selectKeys(isSelected);
        if (part != null) {
          selected.add(part);
        }
      }
      return encodedEntries == null
          ? new Page(selected, end, null, hasDeferredEntry)
          : new Page(List.of(), end, FeedEntry.encodeEntries(selected), hasDeferredEntry);
    }

    public long computeSizeBytes() {
      return encodedEntries == null
          ? entries.stream().mapToLong(FeedEntry::getSizeBytes).sum()
          : encodedEntries.length;
    }
  }
}
