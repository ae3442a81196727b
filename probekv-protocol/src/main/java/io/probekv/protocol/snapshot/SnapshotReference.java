package io.probekv.protocol.snapshot;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The named snapshot that a transaction reads.
 *
 * @param timestamp 0 for whichever snapshot has {@code name}; otherwise only the one at this
 *     timestamp matches
 */
public record SnapshotReference(String name, long timestamp) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}");

  /** Returns a message if no snapshot can have {@code name}, or null. */
  public static @Nullable String checkName(String name) {
    return NAME.matcher(name).matches()
        ? null
        : "a snapshot's name must have 1 to 128 letters, digits and characters of '._:+-',"
            + " and start with a letter or digit";
  }

  public SnapshotReference withTimestamp(long newTimestamp) {
    return new SnapshotReference(name, newTimestamp);
  }
}
