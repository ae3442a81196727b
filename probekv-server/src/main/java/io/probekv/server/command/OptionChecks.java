package io.probekv.server.command;

/** Validation of option values. A failure exits with the usage code. */
public final class OptionChecks {
  private OptionChecks() {}

  /** Throws unless {@code value} is from {@code minimum} to {@code maximum}, both inclusive. */
  public static void requireRange(String option, Number value, int minimum, int maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          option + " " + value + " is outside " + minimum + " to " + maximum);
    }
  }
}
