package io.probekv.server.storage;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Consumer;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the free memory of {@code malloc} to the system. RocksDB allocates on many threads, and
 * glibc keeps each thread's arena at its largest size. See journal/bugs/resident-memory.md.
 */
final class NativeHeapTrimmer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeHeapTrimmer.class);
  private static final Duration INTERVAL = Duration.ofMinutes(1);

  private final StorageThread thread;

  /** The first call loads many classes, so it precedes the compilation of the loops' code. */
  private long nextTrimNanos = System.nanoTime();

  private boolean isSupported = true;

  NativeHeapTrimmer(Consumer<Throwable> onFailure) {
    thread = new StorageThread("heap-trim", onFailure);
    thread.start(this::runCycle);
  }

  /** Returns false if the JVM lacks the command, as do those outside Linux. */
  static boolean trimNativeHeap() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "systemTrimNativeHeap",
              null,
              null);
      return true;
    } catch (JMException e) {
      LOGGER.debug("This JVM cannot trim the native heap: {}", e.toString());
      return false;
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private boolean runCycle() {
    if (isSupported && System.nanoTime() - nextTrimNanos >= 0) {
      nextTrimNanos = System.nanoTime() + INTERVAL.toNanos();
      isSupported = trimNativeHeap();
    }
    return false;
  }
}
