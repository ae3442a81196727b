package example;

import io.probekv.client.ScanPage;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnReply;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Publishes the keys with a prefix, and then each of their commits, to a Kafka topic exactly once.
 * A batch and its cursor are one Kafka transaction, so a restart continues after the last cursor.
 *
 * <p>Arguments: probekv addresses, Kafka addresses, topic, prefix.
 */
public final class FeedPublisher {
  private final KafkaProducer<String, String> producer;
  private final String topic;

  private FeedPublisher(KafkaProducer<String, String> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  public static void main(String[] arguments) {
    String topic = arguments[2];
    String prefix = arguments[3];
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[1], "transactional.id", "probekv-" + topic);
    try (ProbeKvClient client = ProbeKvClient.connect(arguments[0]);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      // This fences an earlier publisher, and ends its open transaction.
      producer.initTransactions();
      FeedPublisher publisher = new FeedPublisher(producer, topic);
      String cursor = findLastCursor(arguments[1], topic);
      cursor = cursor != null ? cursor : publisher.publishSnapshot(client, prefix);
      System.out.println("Publishing after " + cursor);
      try (Subscription feed =
          client.subscribe(FeedOptions.DEFAULT.withCursor(cursor).withPrefix(prefix))) {
        while (true) {
          publisher.publishBatch(feed.poll(Duration.ofSeconds(10)));
        }
      }
    }
  }

  /** Searches ever longer tails of the topic. Returns null if it has no cursor. */
  private static String findLastCursor(String kafkaAddresses, String topic) {
    try (TopicReader reader = new TopicReader(kafkaAddresses, topic)) {
      long endOffset = reader.readEndOffset();
      for (long length = 16; length < 16 * (endOffset + 1); length *= 16) {
        String cursor = null;
        for (reader.seekTo(Math.max(0, endOffset - length)); reader.getOffset() < endOffset; ) {
          for (JsonNode record : reader.pollRecords()) {
            cursor = record.has("cursor") ? record.get("cursor").asText() : cursor;
          }
        }
        if (cursor != null) {
          return cursor;
        }
      }
      return null;
    }
  }

  /** Publishes the existing keys as puts, and returns the cursor of their snapshot. */
  private String publishSnapshot(ProbeKvClient client, String prefix) {
    producer.beginTransaction();
    long timestamp = 0;
    try (Transaction snapshot = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      for (byte[] position = {}; position != null; ) {
        ScanPage page = snapshot.scanPage(Key.of(prefix), position, 500);
        timestamp = page.snapshotTimestamp();
        position = page.nextCursor();
        sendCommit(
            "snapshot",
            timestamp,
            page.entries().stream()
                .<Write>map(entry -> new Write.Put(entry.key(), entry.value(), entry.ttlMs()))
                .toList());
      }
    }
    String cursor = new FeedCursor(client.getClusterMap().clusterId(), timestamp).toString();
    commitCursor(timestamp, cursor);
    return cursor;
  }

  private void publishBatch(FeedBatch batch) {
    producer.beginTransaction();
    batch.listCommits().forEach(c -> sendCommit(c.id(), c.timestamp(), c.writes()));
    commitCursor(batch.getResolvedTimestamp(), batch.getCursor());
  }

  private void sendCommit(String id, long timestamp, List<Write> writes) {
    ObjectNode record = createRecord("commit", timestamp).put("id", id);
    ArrayNode operations = record.putArray("writes");
    for (Write write : writes) {
      ObjectNode operation =
          operations
              .addObject()
              .put("key", new String(write.key().getBytes(), StandardCharsets.UTF_8));
      if (write instanceof Write.Add add) {
        operation.put("op", "add").put("delta", add.delta());
      } else if (write instanceof Write.Put put) {
        operation.put("op", "put").put("value_base64", put.value()).put("ttl_ms", put.ttlMs());
      } else {
        operation.put("op", "delete");
      }
    }
    sendRecord(record);
  }

  private void commitCursor(long timestamp, String cursor) {
    sendRecord(createRecord("resolved", timestamp).put("cursor", cursor));
    producer.commitTransaction();
  }

  private static ObjectNode createRecord(String type, long timestamp) {
    return TopicReader.JSON.createObjectNode().put("type", type).put("timestamp", timestamp);
  }

  /** A failure of the send fails the transaction's commit. */
  private void sendRecord(ObjectNode record) {
    producer.send(new ProducerRecord<>(topic, TopicReader.PARTITION, null, record.toString()));
  }
}
