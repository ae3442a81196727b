package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Limits;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections that pipeline reads of the largest values. */
class LargeReadTest {
  private static final long VALUE_BYTES = Limits.MAX_VALUE_BYTES;
  private static final int READER_COUNT = 60;

  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client payer = resp.connect(1, 0);

  @BeforeEach
  void storeValues() {
    assertThat(payer.runCommand("MSET small 1 large " + "v".repeat(Limits.MAX_VALUE_BYTES)))
        .isEqualTo("+OK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsForClientsThatTakeNoReplyArePacedAndThenStop(boolean hasReadSmallValues) {
    List<Client> readers = new ArrayList<>();
    for (int i = 0; i < READER_COUNT; i++) {
      readers.add(resp.connect(1, 0));
      if (hasReadSmallValues) {
        resp.awaitReply(pipelineReads(readers.get(i), "small", 40).get(39));
      }
    }
    for (Client reader : readers) {
      reader.isReading = false;
      pipelineReads(reader, "large", 200);
    }
    resp.simulator.runForMs(100);
    assertThat(countWrittenValues(readers)).isBetween(1L, 16L);

    long startMs = resp.simulator.getNowMs();
    String token = payer.beginTransaction("GETFORUPDATE a");
    assertThat(payer.runCommand("TXN.COMMIT " + token + " SET a 1")).isEqualTo("+OK");
    assertThat(payer.runCommand("GET a")).isEqualTo("1");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(50);

    resp.simulator.runForMs(5_000);
    assertThat(countWrittenValues(readers)).isEqualTo(READER_COUNT);
  }

  @Test
  void clientThatTakesItsRepliesGetsAllOfThem() {
    resp.awaitReply(pipelineReads(payer, "small", 40).get(39));
    assertThat(pipelineReads(payer, "large", 40))
        .allMatch(reply -> resp.awaitReply(reply).length() == VALUE_BYTES);
  }

  @Test
  void pipelineOfSmallValuesReachesLargeBatches() {
    long startMs = resp.simulator.getNowMs();
    resp.awaitReply(pipelineReads(payer, "small", 2_000).get(1_999));
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET a b c d e", "SCAN 0"})
  void firstReadOfAConnectionIsNotStarvedBySmallerEstimates(String command) {
    String[] reads = Collections.nCopies(300, "MGET" + " small".repeat(100)).toArray(String[]::new);
    for (int i = 0; i < 24; i++) {
      Client reader = resp.connect(1, 0);
      resp.awaitReply(reader.sendPipeline(reads[0], reads[0], reads[0]).get(2));
      resp.simulator.scheduleMicros(
          1_000_000, () -> Arrays.stream(reads).forEach(read -> reader.sendPipeline(read, "PING")));
    }
    resp.simulator.runForMs(1_100);
    CompletableFuture<String> reply = resp.connect(1, 0).sendCommand(command);
    resp.simulator.runForMs(300);

    assertThat(reply.getNow("")).startsWith("[");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL", "EXISTS"})
  void blockReadsWholeValuesOnlyForTheCommandsThatNeedThem(String command) {
    StringBuilder keys = new StringBuilder();
    for (int i = 0; i < 20; i++) {
      keys.append(" key").append(i);
      assertThat(payer.runCommand("SET key" + i + " " + "v".repeat(Limits.MAX_VALUE_BYTES)))
          .isEqualTo("+OK");
    }
    String reply =
        resp.awaitReply(
            payer.sendPipeline("MULTI", "GET key0", command + keys, "GET small", "EXEC").get(4));

    assertThat(reply.replace("v".repeat(Limits.MAX_VALUE_BYTES), "VALUE"))
        .isEqualTo("[VALUE, :20, 1]");
  }

  @Test
  void largeReadsBetweenSmallOnesArePaced() {
    List<Client> readers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      readers.add(resp.connect(1, 0));
      for (int round = 0; round < 10; round++) {
        readers.get(i).sendPipeline("GET large", "PING", "GET small", "PING");
      }
    }
    resp.simulator.runForMs(200);

    // One unpaid read per connection, the capacity, and 100 MB/s.
    assertThat(countWrittenValues(readers)).isBetween(10L, 10L + 2 + 20);
  }

  private static List<CompletableFuture<String>> pipelineReads(
      Client client, String key, int count) {
    return client.sendPipeline(Collections.nCopies(count, "GET " + key).toArray(String[]::new));
  }

  private static long countWrittenValues(List<Client> clients) {
    return clients.stream().mapToLong(client -> client.writtenBytes / VALUE_BYTES).sum();
  }
}
