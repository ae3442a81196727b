package io.probekv.sim.fleet;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Sent messages and packets, by message type. */
final class TrafficCounts {
  /** The counts of one message type, or of several. */
  static final class Row {
    long messageCount;

    /** Packets whose first message that could not be deferred has this type. */
    long dataPacketCount;

    /** Packets that only acknowledge such a packet. */
    long ackPacketCount;

    long countPackets() {
      return dataPacketCount + ackPacketCount;
    }

    private void addRow(Row other) {
      messageCount += other.messageCount;
      dataPacketCount += other.dataPacketCount;
      ackPacketCount += other.ackPacketCount;
    }
  }

  private final Map<Class<?>, Row> rowsByType = new HashMap<>();

  Row getRow(Class<?> type) {
    return rowsByType.computeIfAbsent(type, unused -> new Row());
  }

  void addCounts(TrafficCounts other) {
    other.rowsByType.forEach((type, row) -> getRow(type).addRow(row));
  }

  Row sumRows() {
    Row total = new Row();
    rowsByType.values().forEach(total::addRow);
    return total;
  }

  /** Returns rows with names such as {@code ShardMessage.Prepare}. */
  Map<String, Row> groupByType() {
    return groupRows(true);
  }

  /** Returns rows with names such as {@code ShardMessage}. */
  Map<String, Row> groupByKind() {
    return groupRows(false);
  }

  private Map<String, Row> groupRows(boolean separatesTypes) {
    Map<String, Row> rows = new TreeMap<>();
    rowsByType.forEach(
        (type, row) -> {
          Class<?> kind = type.getNestHost();
          String suffix = separatesTypes && kind != type ? "." + type.getSimpleName() : "";
          rows.computeIfAbsent(kind.getSimpleName() + suffix, unused -> new Row()).addRow(row);
        });
    return rows;
  }
}
