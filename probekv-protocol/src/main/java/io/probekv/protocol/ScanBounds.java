package io.probekv.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The range and direction of a scan within one hash tag. Keys compare as unsigned bytes, and a
 * bound starts with the scan's prefix.
 *
 * @param from the inclusive lower bound, or null for none
 * @param to the exclusive upper bound, or null for none
 * @param isReverse whether the highest key comes first
 */
public record ScanBounds(@Nullable Key from, @Nullable Key to, boolean isReverse) {
  public static final ScanBounds NONE = new ScanBounds(null, null, false);

  /** Returns why these bounds cannot apply to a scan of {@code prefix}, or null if they can. */
  public @Nullable String findProblem(Key prefix) {
    if (!equals(NONE) && !prefix.hasHashTag()) {
      return "a scan with bounds or in reverse order needs a prefix with a hash tag, such as {a}";
    }
    for (Key bound : Arrays.asList(from, to)) {
      if (bound != null
          && bound.getBytes().length <= Limits.MAX_KEY_BYTES
          && !bound.startsWith(prefix)) {
        return "scan bound '"
            + bound
            + "' must be a whole key that starts with the prefix '"
            + prefix
            + "'";
      }
    }
    int boundBytes =
        Math.max(from == null ? 0 : from.getBytes().length, to == null ? 0 : to.getBytes().length);
    return Limits.checkRange("scan bound size in bytes", boundBytes, 0, Limits.MAX_KEY_BYTES);
  }
}
