package io.probekv.core.clock;

/** Keeps a recent reading of the cluster's time through a restart of the server. */
public interface ClockStore {
  /** For a cluster that never restarts. */
  ClockStore NONE =
      new ClockStore() {
        @Override
        public long getSavedMicros() {
          return 0;
        }

        @Override
        public void saveTime(long timeMicros) {}
      };

  /** Returns the last time that an earlier process saved, or 0. */
  long getSavedMicros();

  /** Starts to make {@code timeMicros} durable, without blocking. */
  void saveTime(long timeMicros);
}
