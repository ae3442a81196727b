package io.probekv.server.storage;

import java.time.Duration;

/** RocksDB's Java API cannot force a resume, so a store that stays stopped needs a restart. */
final class ResumeWatchdog {
  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);

  private final DiskSpace diskSpace;
  private long resumeExpectedSinceNanos = System.nanoTime();

  ResumeWatchdog(DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
  }

  /** Throws if writes have been refused for long although the disk has space. */
  void checkWrites(boolean areRefused) {
    if (!areRefused || diskSpace.isLow()) {
      resumeExpectedSinceNanos = System.nanoTime();
    } else if (System.nanoTime() - resumeExpectedSinceNanos > RESUME_TIMEOUT.toNanos()) {
      throw new IllegalStateException(
          "RocksDB still refuses writes "
              + RESUME_TIMEOUT.toSeconds()
              + " s after the disk regained space");
    }
  }
}
