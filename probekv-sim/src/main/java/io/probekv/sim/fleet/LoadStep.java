package io.probekv.sim.fleet;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Payments per second that change linearly from {@code startRate} to {@code endRate}. */
record LoadStep(int startRate, int endRate, int seconds) {
  /** Parses {@code RATE:SECONDS} and {@code FROM-TO:SECONDS}. */
  static final class Converter implements ITypeConverter<LoadStep> {
    private static final Pattern FORMAT = Pattern.compile("(\\d+)(?:-(\\d+))?:([1-9]\\d*)");

    @Override
    public LoadStep convert(String text) {
      Matcher matcher = FORMAT.matcher(text);
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "step '" + text + "' must be RATE:SECONDS or FROM-TO:SECONDS, with SECONDS above 0");
      }
      return new LoadStep(
          Integer.parseInt(matcher.group(1)),
          Integer.parseInt(matcher.group(matcher.group(2) == null ? 1 : 2)),
          Integer.parseInt(matcher.group(3)));
    }
  }

  double computeRate(long elapsedMs) {
    return startRate + (endRate - startRate) * (elapsedMs / (1000.0 * seconds));
  }

  @Override
  public String toString() {
    return (startRate == endRate ? "" : startRate + "-") + endRate + ":" + seconds;
  }
}
