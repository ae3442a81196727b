package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A read at a snapshot visits every later version of its keys, on the loop. */
class OldSnapshotReadTest extends TwoShardFixture {
  private static final int ADD_COUNT = 10_000;
  private static final String VISITED_VERSIONS = "probekv.cache.versions.visited";

  @Test
  void repeatedKeyIsReadOnce() {
    SimTransaction reader = beginOldReaders(1).get(0);
    Key[] keys = Collections.nCopies(1000, firstKey).toArray(Key[]::new);

    assertThat(awaitValues(reader.readKeys(keys))).hasSize(keys.length).containsOnly("5");
    assertThat(cluster.sumCounters(VISITED_VERSIONS)).isEqualTo(ADD_COUNT);
  }

  @Test
  void simultaneousReadsAreSpreadOverTime() {
    List<CompletableFuture<Reply>> reads =
        beginOldReaders(500).stream().map(reader -> reader.readKeys(firstKey)).toList();
    simulator.runForMs(20);

    assertThat(cluster.sumCounters(VISITED_VERSIONS)).isLessThan(250L * ADD_COUNT);
    reads.forEach(read -> assertThat(awaitValues(read)).containsExactly("5"));
  }

  @Test
  void simultaneousScansAreSpreadOverTime() {
    List<CompletableFuture<Reply>> pages = startOldScans(20, 200);
    simulator.runForMs(50);

    assertThat(pages).filteredOn(CompletableFuture::isDone).hasSizeLessThan(10);
    pages.forEach(page -> assertThat(cluster.awaitReply(page)).isInstanceOf(TxnReply.Page.class));
  }

  @Test
  void scanThatWaitsTooLongReportsOverload() {
    List<Reply> replies = startOldScans(1000, 350).stream().map(cluster::awaitReply).toList();

    assertThat(replies)
        .filteredOn(Reply.Failure.class::isInstance)
        .map(SimTransaction::getErrorCode)
        .containsOnly(ErrorCode.OVERLOADED);
  }

  private List<CompletableFuture<Reply>> startOldScans(int scanCount, int commitCount) {
    List<SimConnection> connections =
        Stream.generate(() -> observer.openConnection(0)).limit(scanCount).toList();
    for (SimConnection connection : connections) {
      awaitValues(
          connection.sendRequest(
              new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, List.of(firstKey))));
    }
    Write[] adds =
        IntStream.range(0, 1000)
            .mapToObj(i -> createAdd(Key.of("{" + firstKey + "}" + i), 1))
            .toArray(Write[]::new);
    for (int i = 0; i < commitCount; i++) {
      assertThat(cluster.awaitReply(beginTransaction(coordinator).commit(adds))).isEqualTo(OK);
    }
    TxnRequest scan =
        new TxnRequest.Scan(1, null, Key.of("{" + firstKey + "}absent"), new byte[0], 1);

    return connections.stream().map(connection -> connection.sendRequest(scan)).toList();
  }

  private List<SimTransaction> beginOldReaders(int readerCount) {
    commitWrite(coordinator, createAdd(firstKey, 5));
    List<SimTransaction> readers =
        Stream.generate(() -> observer.openConnection(0).beginTransaction(TxnOptions.READ_ONLY))
            .limit(readerCount)
            .toList();
    readers.forEach(reader -> awaitValues(reader.readKeys(firstKey)));
    for (int i = 0; i < ADD_COUNT; i += 100) {
      Stream.generate(() -> beginTransaction(coordinator).commit(createAdd(firstKey, 1)))
          .limit(100)
          .toList()
          .forEach(commit -> assertThat(cluster.awaitReply(commit)).isEqualTo(OK));
    }
    return readers;
  }
}
