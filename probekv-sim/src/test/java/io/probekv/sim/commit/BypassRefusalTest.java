package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BypassRefusalTest extends TwoShardFixture {
  @Test
  void thirdGenerationOfReadersIsAbortedAndTheWriterIsGranted() {
    SimTransaction writer = beginTransaction(coordinator);
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readKeys(firstKey));
    CompletableFuture<Reply> write = writer.readForUpdate(firstKey);
    for (int generation = 1; generation <= 3; generation++) {
      // The reader is only queued behind the writer, so its cycle with the holder has a soft edge.
      Key readerKey = cluster.findKey(2, "generation" + generation);
      SimTransaction reader = beginTransaction(observer);
      awaitValues(reader.readForUpdate(readerKey));
      CompletableFuture<Reply> holderRequest = holder.readForUpdate(readerKey);
      CompletableFuture<Reply> read = reader.readKeys(firstKey);
      if (generation < 3) {
        awaitValues(read);
      } else {
        assertThat(awaitErrorCode(read)).isEqualTo(ErrorCode.ABORTED);
        awaitValues(holderRequest);
      }
      assertThat(write).isNotDone();
      cluster.awaitReply(holder.rollback());
      holder = reader;
    }
    awaitValues(write);
  }

  @Test
  void oldestTransactionJoinsTheReadersAtTheLimitAndAYoungerOneIsStillRefused() {
    SimTransaction oldest =
        observer.openConnection(0).beginTransaction(new TxnOptions(false, 1, 0, "oldest"));
    SimTransaction writer = beginTransaction(coordinator);
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readKeys(firstKey));
    CompletableFuture<Reply> write = writer.readForUpdate(firstKey);
    for (int generation = 1; generation <= 3; generation++) {
      SimTransaction reader = generation < 3 ? beginTransaction(observer) : oldest;
      assertThat(cluster.awaitReply(closeSoftCycle(holder, reader, generation)))
          .isInstanceOf(TxnReply.Values.class);
      assertThat(cluster.awaitReply(holder.rollback())).isEqualTo(OK);
      holder = reader;
    }

    assertThat(awaitErrorCode(closeSoftCycle(oldest, beginTransaction(observer), 4)))
        .isEqualTo(ErrorCode.ABORTED);
    simulator.runForMs(50);
    assertThat(write).isNotDone();
    assertThat(cluster.awaitReply(oldest.commit())).isEqualTo(OK);
    awaitValues(write);
  }

  /**
   * Makes {@code holder} wait for {@code reader}, and returns the reader's request for the holder's
   * key.
   */
  private CompletableFuture<Reply> closeSoftCycle(
      SimTransaction holder, SimTransaction reader, int generation) {
    Key readerKey = cluster.findKey(2, "generation" + generation);
    awaitValues(reader.readForUpdate(readerKey));
    var unused = holder.readForUpdate(readerKey);
    return reader.readKeys(firstKey);
  }
}
