package io.probekv.server.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gauges that hold copies of their values, so that a scrape never touches a closed database. */
final class StoreMetrics {
  private static final String BYTES = "bytes";
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(200);

  private final List<Runnable> refreshTasks = new ArrayList<>();
  private final MeterRegistry meters;
  private long nextRefreshNanos = System.nanoTime();

  StoreMetrics(
      RocksDatabase database,
      WriteBuffer buffer,
      Compactor compactor,
      KeyFilter filter,
      MeterRegistry meters) {
    this.meters = meters;
    addGauge(
        "probekv.store.size",
        BYTES,
        () ->
            database.readProperty("rocksdb.total-sst-files-size")
                + database.readProperty("rocksdb.total-blob-file-size"));
    addGauge(
        "probekv.store.memtable",
        BYTES,
        () -> database.readProperty("rocksdb.size-all-mem-tables") + buffer.getUsedBytes());
    addGauge(
        "probekv.store.table.readers",
        BYTES,
        () -> database.readProperty("rocksdb.estimate-table-readers-mem"));
    addGauge("probekv.store.key.filter", BYTES, filter::getAllocatedBytes);
    addGauge("probekv.store.compaction.pending", BYTES, compactor::getPendingBytes);
    addGauge("probekv.store.sorted.runs", null, compactor::getRunCount);
  }

  void refreshGauges() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextRefreshNanos >= 0) {
      nextRefreshNanos = nowNanos + REFRESH_INTERVAL.toNanos();
      refreshTasks.forEach(Runnable::run);
    }
  }

  private void addGauge(String name, @Nullable String unit, LongSupplier source) {
    AtomicLong value = new AtomicLong();
    refreshTasks.add(() -> value.set(source.getAsLong()));
    Gauge.builder(name, value::get).baseUnit(unit).register(meters);
  }
}
