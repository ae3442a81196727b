package io.probekv.client;

/** Checks of the public API's arguments. */
final class Arguments {
  private Arguments() {}

  static void requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
