package io.probekv.server.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gauges that hold copies of RocksDB properties, so that a scrape never touches a closed database.
 */
final class StoreMetrics {
  private final Map<String, AtomicLong> valuesByProperty = new HashMap<>();
  private final RocksDatabase database;

  StoreMetrics(RocksDatabase database, MeterRegistry meters) {
    this.database = database;
    addGauge(meters, "probekv.store.size", "rocksdb.total-sst-files-size");
    addGauge(meters, "probekv.store.memtable", "rocksdb.size-all-mem-tables");
    addGauge(meters, "probekv.store.table.readers", "rocksdb.estimate-table-readers-mem");
    addGauge(
        meters, "probekv.store.compaction.pending", "rocksdb.estimate-pending-compaction-bytes");
  }

  void refreshGauges() {
    valuesByProperty.forEach((property, value) -> value.set(database.readProperty(property)));
  }

  private void addGauge(MeterRegistry meters, String name, String property) {
    AtomicLong value = new AtomicLong();
    valuesByProperty.put(property, value);
    Gauge.builder(name, value::get).baseUnit("bytes").register(meters);
  }
}
