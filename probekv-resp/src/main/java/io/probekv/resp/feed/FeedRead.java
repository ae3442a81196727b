package io.probekv.resp.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.resp.codec.ArgumentReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code FEED.READ}.
 *
 * @param cursor null for {@code $}, which means now
 * @param blockMs how long to wait for a commit; {@link #NO_BLOCK} without the option
 */
public record FeedRead(@Nullable String cursor, FeedFilter filter, int maxCount, long blockMs) {
  public static final long NO_BLOCK = -1;

  private static final int DEFAULT_COUNT = 1000;
  private static final int MAX_COUNT = 100_000;

  /** {@code BLOCK 0} means this too. */
  private static final long MAX_BLOCK_MS = 365 * 24 * 3_600_000L;

  public static FeedRead parseArguments(ArgumentReader arguments) {
    String cursor = arguments.readText("cursor");
    List<Key> prefixes = new ArrayList<>();
    int partitionIndex = 0;
    int partitionCount = 1;
    int maxCount = DEFAULT_COUNT;
    long blockMs = NO_BLOCK;
    while (arguments.hasNext()) {
      switch (arguments.readKeyword("option")) {
        case "PREFIX" -> prefixes.add(arguments.readKey());
        case "COUNT" -> maxCount = (int) arguments.readLong("COUNT", 1, MAX_COUNT);
        case "BLOCK" -> blockMs = arguments.readLong("BLOCK", 0, MAX_BLOCK_MS);
        case "PARTITION" -> {
          partitionIndex = (int) arguments.readLong("partition index", 0, Integer.MAX_VALUE);
          partitionCount = arguments.readPositiveInt("partition count");
        }
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    Key firstPrefix = prefixes.isEmpty() ? FeedFilter.ALL.prefix() : prefixes.remove(0);
    FeedFilter filter = new FeedFilter(firstPrefix, partitionIndex, partitionCount, prefixes);
    String problem = filter.findProblem();
    if (problem != null) {
      throw arguments.createError(problem);
    }
    return new FeedRead(
        cursor.equals("$") ? null : cursor,
        filter,
        maxCount,
        blockMs == 0 ? MAX_BLOCK_MS : blockMs);
  }
}
