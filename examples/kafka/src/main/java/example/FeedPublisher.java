package example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.WriteFields;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Publishes the keys with a prefix, and then each of their commits, to a Kafka topic exactly once.
 * A batch and its cursor are one Kafka transaction, so a restart continues after the last cursor.
 * The compacted topic TOPIC-cursor keeps that cursor beyond the topic's retention.
 *
 * <p>Arguments: probekv addresses, Kafka addresses, topic, prefix.
 */
public final class FeedPublisher {
  /** Leaves room for a record's other fields within Kafka's default limit of 1 MiB. */
  private static final int MAX_OPERATIONS_BYTES = 1_030_000;

  /** Fits one record in Base64, with the longest key. */
  private static final int MAX_VALUE_PART_BYTES = 750_000;

  private static final int SNAPSHOT_TRANSACTION_BYTES = 1 << 20;

  private static final String CURSOR_TOPIC_SUFFIX = "-cursor";

  private final KafkaProducer<String, String> producer;
  private final String topic;

  private FeedPublisher(KafkaProducer<String, String> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    String topic = arguments[2];
    String prefix = arguments[3];
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[1], "transactional.id", "probekv-" + topic);
    try (ProbeKvClient client = connectClient(arguments[0]);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      // This fences an earlier publisher, and ends its open transaction.
      producer.initTransactions();
      createCursorTopic(arguments[1], topic);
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

  /** Uses TLS if {@code PROBEKV_TLS_DIR} names a user's directory, as the commands do. */
  static ProbeKvClient connectClient(String addresses) {
    String tlsDirectory = System.getenv("PROBEKV_TLS_DIR");
    return ProbeKvClient.connect(
        addresses,
        tlsDirectory == null
            ? ClientOptions.DEFAULT
            : ClientOptions.DEFAULT.withCredentials(Path.of(tlsDirectory)));
  }

  private static void createCursorTopic(String kafkaAddresses, String topic)
      throws ExecutionException, InterruptedException {
    NewTopic cursorTopic =
        new NewTopic(topic + CURSOR_TOPIC_SUFFIX, Optional.of(1), Optional.empty())
            .configs(Map.of("cleanup.policy", "compact"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafkaAddresses))) {
      if (!admin.listTopics().names().get().contains(cursorTopic.name())) {
        admin.createTopics(List.of(cursorTopic)).all().get();
      }
    }
  }

  /** Returns the cursor to continue from, or null if the topic has no complete snapshot. */
  private static String findLastCursor(String kafkaAddresses, String topic) {
    try (TopicReader reader = new TopicReader(kafkaAddresses, topic);
        TopicReader cursorReader = new TopicReader(kafkaAddresses, topic + CURSOR_TOPIC_SUFFIX)) {
      Optional<JsonNode> checkpoint = findLastCheckpoint(reader);
      if (checkpoint.isEmpty() && reader.readStartOffset() > 0) {
        checkpoint = findLastCheckpoint(cursorReader);
        if (checkpoint.isEmpty()) {
          throw new IllegalStateException(
              "Kafka has deleted the last cursor of topic " + topic + "; publish to a new topic");
        }
      }
      return checkpoint.map(record -> record.get("cursor")).map(JsonNode::asText).orElse(null);
    }
  }

  /** Searches ever longer tails of a topic for its last {@code reset} or {@code resolved} record. */
  private static Optional<JsonNode> findLastCheckpoint(TopicReader reader) {
    long endOffset = reader.readEndOffset();
    JsonNode checkpoint = null;
    for (long length = 16; checkpoint == null && length < 16 * (endOffset + 1); length *= 16) {
      for (reader.seekTo(Math.max(0, endOffset - length)); reader.getOffset() < endOffset; ) {
        for (JsonNode record : reader.pollRecords()) {
          checkpoint = record.has("writes") ? checkpoint : record;
        }
      }
    }
    return Optional.ofNullable(checkpoint);
  }

  /**
   * Publishes the existing keys as puts, and returns the cursor of their snapshot. A scan can
   * outlast a Kafka transaction, so the first record tells readers to discard an unfinished one.
   */
  private String publishSnapshot(ProbeKvClient client, String prefix) {
    // This fails if the feed is off, in which case no commit could follow the snapshot.
    client.subscribe().close();
    producer.beginTransaction();
    commitCheckpoint(createRecord("reset", 0));
    long timestamp = 0;
    List<Write> puts = new ArrayList<>();
    long putBytes = 0;
    try (Transaction snapshot = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      for (byte[] position = {}; position != null; ) {
        ScanPage page = snapshot.scanPage(Key.of(prefix), position, 500);
        timestamp = page.snapshotTimestamp();
        position = page.nextCursor();
        for (ScanEntry entry : page.entries()) {
          puts.add(new Write.Put(entry.key(), entry.value(), entry.ttlMs(), entry.kind()));
          putBytes += entry.key().getBytes().length + entry.value().length;
        }
        if (putBytes >= SNAPSHOT_TRANSACTION_BYTES || position == null) {
          producer.beginTransaction();
          sendCommit("snapshot", timestamp, puts);
          producer.commitTransaction();
          puts.clear();
          putBytes = 0;
        }
      }
    }
    producer.beginTransaction();
    String cursor = new FeedCursor(client.getClusterMap().clusterId(), timestamp).toString();
    commitCursor(timestamp, cursor);
    return cursor;
  }

  private void publishBatch(FeedBatch batch) {
    producer.beginTransaction();
    batch.listCommits().forEach(c -> sendCommit(c.id(), c.timestamp(), c.writes()));
    commitCursor(batch.getResolvedTimestamp(), batch.getCursor());
  }

  /** A large commit becomes consecutive records with the same id. */
  private void sendCommit(String id, long timestamp, List<Write> writes) {
    ObjectNode record = createRecord("commit", timestamp).put("id", id);
    ArrayNode operations = record.putArray("writes");
    int recordBytes = 0;
    for (Write write : writes) {
      for (ObjectNode operation : encodeWrite(write)) {
        int operationBytes = countBytes(operation);
        if (recordBytes + operationBytes > MAX_OPERATIONS_BYTES) {
          sendRecord(record);
          operations.removeAll();
          recordBytes = 0;
        }
        operations.add(operation);
        recordBytes += operationBytes;
      }
    }
    sendRecord(record);
  }

  /** A value that exceeds one record becomes a put of its first part and an append of the rest. */
  private static List<ObjectNode> encodeWrite(Write write) {
    ObjectNode operation = TopicReader.JSON.valueToTree(WriteFields.toMap(write));
    if (!(write instanceof Write.Put put) || countBytes(operation) <= MAX_OPERATIONS_BYTES) {
      return List.of(operation);
    }
    // A part may end within a character, so parts are always in Base64.
    operation.remove("value");
    List<ObjectNode> parts = new ArrayList<>();
    for (int start = 0; start < put.value().length; start += MAX_VALUE_PART_BYTES) {
      int end = Math.min(put.value().length, start + MAX_VALUE_PART_BYTES);
      parts.add(
          operation
              .deepCopy()
              .put("op", start == 0 ? "put" : "append")
              .put("value_base64", Arrays.copyOfRange(put.value(), start, end)));
    }
    return parts;
  }

  /** Includes the comma that separates {@code operation} from the next. */
  private static int countBytes(ObjectNode operation) {
    return operation.toString().getBytes(StandardCharsets.UTF_8).length + 1;
  }

  private void commitCursor(long timestamp, String cursor) {
    commitCheckpoint(createRecord("resolved", timestamp).put("cursor", cursor));
  }

  private void commitCheckpoint(ObjectNode record) {
    sendRecord(record);
    producer.send(
        new ProducerRecord<>(
            topic + CURSOR_TOPIC_SUFFIX, TopicReader.PARTITION, topic, record.toString()));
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
