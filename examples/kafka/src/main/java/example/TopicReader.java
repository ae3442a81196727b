package example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads the committed JSON records of a topic's first partition, from its beginning. */
final class TopicReader implements AutoCloseable {
  static final int PARTITION = 0;
  static final ObjectMapper JSON = new ObjectMapper();

  private final String addresses;
  private final TopicPartition partition;
  private final KafkaConsumer<String, String> consumer;

  TopicReader(String addresses, String topic) {
    this.addresses = addresses;
    partition = new TopicPartition(topic, PARTITION);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", addresses,
            "isolation.level", "read_committed",
            "auto.offset.reset", "earliest");
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(partition));
  }

  /** Returns the log's end. The consumer's own would omit a transaction that is being committed. */
  long readEndOffset() {
    // The consumer waits for the topic, and creates it where the broker allows that.
    consumer.position(partition);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", addresses))) {
      return admin
          .listOffsets(Map.of(partition, OffsetSpec.latest()))
          .partitionResult(partition)
          .get()
          .offset();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot read the end of " + partition, e);
    }
  }

  /** Returns the first offset that Kafka's retention has not deleted. */
  long readStartOffset() {
    return consumer.beginningOffsets(List.of(partition)).get(partition);
  }

  void seekTo(long offset) {
    consumer.seek(partition, offset);
  }

  long getOffset() {
    return consumer.position(partition);
  }

  List<JsonNode> pollRecords() {
    List<JsonNode> records = new ArrayList<>();
    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
      try {
        records.add(JSON.readTree(record.value()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return records;
  }

  @Override
  public void close() {
    consumer.close();
  }
}
