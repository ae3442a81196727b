package example;

import io.probekv.client.ScanPage;
import com.fasterxml.jackson.databind.JsonNode;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Builds a ledger from the topic of {@link FeedPublisher}, and compares it with a snapshot of the
 * store at the same timestamp, while payments continue. Keys with a TTL are not in the ledger.
 *
 * <p>It has the publisher's arguments, and exits with 1 if any key differs.
 */
public final class LedgerReconciler {
  private LedgerReconciler() {}

  private record Snapshot(long timestamp, Map<Key, byte[]> values) {}

  public static void main(String[] arguments) throws IOException {
    Snapshot store = null;
    Map<Key, byte[]> ledger = new HashMap<>();
    long recordCount = 0;
    try (TopicReader reader = new TopicReader(arguments[1], arguments[2])) {
      // Records are in timestamp order.
      long endTimestamp = Long.MAX_VALUE;
      for (long timestamp = 0; store == null || timestamp <= endTimestamp; ) {
        for (JsonNode record : reader.pollRecords()) {
          timestamp = record.get("timestamp").asLong();
          if (record.get("type").asText().equals("reset")) {
            ledger.clear();
          } else if (record.has("writes") && timestamp <= endTimestamp) {
            applyWrites(record.get("writes"), ledger);
            recordCount++;
          } else if (record.has("cursor") && store == null) {
            // The first cursor ends the topic's snapshot, which this one must follow.
            store = readSnapshot(arguments[0], Key.of(arguments[3]));
            endTimestamp = store.timestamp();
          }
        }
      }
    }
    Map<Key, byte[]> storedValues = store.values();
    List<Key> differingKeys =
        Stream.concat(ledger.keySet().stream(), storedValues.keySet().stream())
            .filter(key -> !Arrays.equals(ledger.get(key), storedValues.get(key)))
            .distinct()
            .toList();
    differingKeys.stream().limit(10).forEach(key -> System.out.println(key + " differs"));
    System.out.printf(
        "%d commits; %d of %d keys differ%n",
        recordCount, differingKeys.size(), storedValues.size());
    System.exit(differingKeys.isEmpty() ? 0 : 1);
  }

  private static Snapshot readSnapshot(String addresses, Key prefix) {
    try (ProbeKvClient client = FeedPublisher.connectClient(addresses)) {
      return client.runTransaction(
          TransactionOptions.READ_ONLY,
          transaction -> {
            Map<Key, byte[]> values = new HashMap<>();
            for (byte[] position = {}; ; ) {
              ScanPage page = transaction.scanPage(prefix, position, 10_000);
              page.entries().stream()
                  .filter(entry -> entry.ttlMs() == 0)
                  .forEach(entry -> values.put(entry.key(), entry.value()));
              position = page.nextCursor();
              if (position == null) {
                return new Snapshot(page.snapshotTimestamp(), values);
              }
            }
          });
    }
  }

  private static void applyWrites(JsonNode writes, Map<Key, byte[]> ledger) throws IOException {
    for (JsonNode write : writes) {
      Key key = Key.wrap(readBytes(write, "key"));
      String operation = write.get("op").asText();
      if (write.has("delta")) {
        long balance = Decimals.parseLong(ledger.get(key)).orElseThrow();
        ledger.put(key, Decimals.formatLong(balance + write.get("delta").asLong()));
      } else if (!operation.equals("delete") && !write.has("ttl_ms")) {
        byte[] start = operation.equals("append") ? ledger.get(key) : new byte[0];
        byte[] part = readBytes(write, "value");
        ledger.put(
            key, ByteBuffer.allocate(start.length + part.length).put(start).put(part).array());
      } else {
        ledger.remove(key);
      }
    }
  }

  private static byte[] readBytes(JsonNode write, String name) throws IOException {
    return write.has(name)
        ? write.get(name).asText().getBytes(StandardCharsets.UTF_8)
        : write.get(name + "_base64").binaryValue();
  }
}
