package io.probekv.client.feed;

import io.probekv.protocol.Printable;
import io.probekv.protocol.cluster.ClusterMap;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** A position in one cluster's change feed: after every commit at or before {@code timestamp}. */
public record FeedCursor(long clusterId, long timestamp) {
  private static final Pattern TEXT_FORM =
      Pattern.compile("(\\p{XDigit}{16})-(\\d{1,18})-\\p{XDigit}{8}");

  /** Parses the form of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static FeedCursor parseText(String text) {
    Matcher parts = TEXT_FORM.matcher(text.strip());
    if (parts.matches()) {
      FeedCursor cursor =
          new FeedCursor(
              HexFormat.fromHexDigitsToLong(parts.group(1)), Long.parseLong(parts.group(2)));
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
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.US_ASCII));
    return text + "-" + HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
