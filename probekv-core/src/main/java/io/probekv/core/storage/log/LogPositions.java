package io.probekv.core.storage.log;

/** Packs a segment number and an offset into a long that increases along the log. */
final class LogPositions {
  private LogPositions() {}

  static long encodePosition(int segment, int offset) {
    return ((long) segment << Integer.SIZE) | offset;
  }

  static int getSegment(long position) {
    return (int) (position >>> Integer.SIZE);
  }

  static int getOffset(long position) {
    return (int) position;
  }
}
