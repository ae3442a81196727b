package io.probekv.client.feed;

import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Printable;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.ScopeChanges;
import io.probekv.protocol.cluster.ClusterMap;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A position in one cluster's change feed: after every commit at or before {@code timestamp}.
 *
 * @param scope the only one in which the feed continues from here, or null for the current one
 */
public record FeedCursor(long clusterId, long timestamp, @Nullable ReadScope scope) {
  private static final Pattern TEXT_FORM =
      Pattern.compile(
          "(\\p{XDigit}{16})-(\\d{1,18})(?:-(\\p{XDigit}{1,16})-(\\p{XDigit}{1,16}))?-\\p{XDigit}{8}");

  public FeedCursor(long clusterId, long timestamp) {
    this(clusterId, timestamp, null);
  }

  public FeedCursor withTimestamp(long value) {
    return new FeedCursor(clusterId, value, scope);
  }

  public FeedCursor withScope(@Nullable ReadScope value) {
    return new FeedCursor(clusterId, timestamp, value);
  }

  /** Returns why the feed cannot continue from here in the scope {@code actual}, or null. */
  public @Nullable ProbeKvException findScopeChange(ReadScope actual) {
    Reply.Failure change = scope == null ? null : ScopeChanges.findChange(scope, actual);
    return change == null
        ? null
        : Conversions.toException(
            Reply.Failure.of(
                change.code(),
                change.getReason(),
                change.message()
                    + "; rebuild any copy of the keys, or to accept that continue from the cursor "
                    + withScope(null)));
  }

  /** Parses the form of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static FeedCursor parseText(String text) {
    Matcher parts = TEXT_FORM.matcher(text.strip());
    if (parts.matches()) {
      FeedCursor cursor =
          new FeedCursor(
              HexFormat.fromHexDigitsToLong(parts.group(1)),
              Long.parseLong(parts.group(2)),
              parts.group(3) == null
                  ? null
                  : new ReadScope(
                      HexFormat.fromHexDigitsToLong(parts.group(3)),
                      HexFormat.fromHexDigitsToLong(parts.group(4))));
      if (cursor.toString().equals(parts.group())) {
        return cursor;
      }
    }
    throw new IllegalArgumentException(
        "'" + Printable.escapeText(text) + "' is not a cursor of the change feed, or is damaged");
  }

  /** Converts a commit timestamp, which counts microseconds of the cluster's time. */
  public static Instant toInstant(long timestamp) {
    return Instant.EPOCH.plus(timestamp, ChronoUnit.MICROS);
  }

  /** Returns the form to save. It has a checksum, because a changed digit would skip commits. */
  @Override
  public String toString() {
    String text = ClusterMap.formatClusterId(clusterId) + "-" + timestamp;
    if (scope != null) {
      text += "-" + Long.toHexString(scope.epochId()) + "-" + Long.toHexString(scope.keyFilterId());
    }
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.US_ASCII));
    return text + "-" + HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
