package io.probekv.cli.common;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the durations of options, such as {@code 90s}, {@code 30m}, {@code 24h} or {@code 7d}. */
public final class Durations {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})([smhd])");
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS,
          "d",
          ChronoUnit.DAYS);

  private Durations() {}

  /** Returns null if {@code text} is not a duration. */
  public static @Nullable Duration parseDuration(String text) {
    Matcher parts = DURATION.matcher(text);
    return parts.matches()
        ? Duration.of(
            Long.parseLong(parts.group(1)), Objects.requireNonNull(UNITS.get(parts.group(2))))
        : null;
  }
}
