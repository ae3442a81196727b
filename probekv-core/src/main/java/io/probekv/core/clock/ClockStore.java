package io.probekv.core.clock;

/** Keeps a recent reading of the cluster's time, and its {@link Generation}, through a restart. */
public interface ClockStore {
  /** For a cluster that never restarts. */
  ClockStore NONE =
      new ClockStore() {
        @Override
        public long getSavedMicros() {
          return 0;
        }

        @Override
        public long getSavedGeneration() {
          return 0;
        }

        @Override
        public boolean hasWritten(long generation) {
          return true;
        }

        @Override
        public void saveTime(long timeMicros, long generation) {}
      };

  /** Returns the last time that an earlier process saved, or 0. */
  long getSavedMicros();

  /** Returns the last generation that an earlier process saved, or 0. */
  long getSavedGeneration();

  /** Returns whether a write of {@code generation} or a later one has ended. */
  boolean hasWritten(long generation);

  /** Starts to make {@code timeMicros} and {@code generation} durable, without blocking. */
  void saveTime(long timeMicros, long generation);
}
