package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Scripted faults against reads that log nothing. */
final class SnapshotReadFaultTest extends TwoShardFixture {
  @Test
  void getSeesAcknowledgedCommitWhoseDecisionWasLost() {
    holdMessages(ShardMessage.Decide.class::isInstance);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    assertThat(
            awaitValues(
                observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(firstKey)))))
        .containsExactly("1");
  }

  @Test
  void deposedLeaderServesNoStaleReadAfterPause() {
    SimServer deposed = getLeader(1);
    commitWrite(deposed, createPut(firstKey, "old"));
    SimTransaction reader = beginTransaction(deposed);
    assertThat(awaitValues(reader.readKeys(firstKey))).containsExactly("old");
    // A raised maximum read timestamp and a clock that is set back leave only the quorum round to
    // stop the reads.
    assertThat(
            awaitValues(
                deposed.openConnection(0).sendRequest(new TxnRequest.Get(List.of(firstKey)))))
        .containsExactly("old");
    deposed.setClockSkewMs(-60_000);
    deposed.getProcess().pause();
    network.isolateServer(deposed.getId());
    simulator.runForMs(3000);
    commitWrite(observer, createPut(firstKey, "new"));
    CompletableFuture<Reply> get =
        deposed.openConnection(0).sendRequest(new TxnRequest.Get(List.of(firstKey)));
    CompletableFuture<Reply> commit = reader.commit();
    simulator.runForMs(1);
    deposed.getProcess().resume();
    assertThat(awaitErrorCode(get)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void readsWaitingForAStalledLogAreBounded() {
    holdMessages(RaftMessage.AppendAccepted.class::isInstance);
    List<Envelope> rejections =
        network.recordMessages(
            envelope ->
                envelope.message() instanceof CoordinatorMessage.Rejected rejected
                    && rejected.code() == ErrorCode.OVERLOADED);
    List<Envelope> reads =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.ReadSnapshot);
    var unused = observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(firstKey)));
    simulator.runForMs(5);
    ShardMessage.ReadSnapshot read = (ShardMessage.ReadSnapshot) reads.get(0).message();
    for (int waitId = read.waitId() + 1; waitId <= read.waitId() + 20_003; waitId++) {
      network.deliverMessage(
          new Envelope(
              observer.getId(),
              reads.get(0).to(),
              new ShardMessage.ReadSnapshot(
                  1,
                  read.txnId(),
                  waitId,
                  ShardMessage.SnapshotMode.READ_AT,
                  read.timestamp(),
                  read.keys())));
    }
    simulator.runForMs(50);
    assertThat(rejections).hasSize(3);
  }

  @Test
  void successorWithSlowClockCommitsAfterServedSnapshot() {
    coordinator.setClockSkewMs(60_000);
    SimTransaction snapshot = coordinator.openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsOnlyNulls();
    replaceLeader(1);
    commitWrite(getLeader(1), createPut(firstKey, "later"));
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsOnlyNulls();
  }

  @Test
  void snapshotRespectsOrderThatTransactionWithoutWritesObservedUnderClockSkew() {
    coordinator.setClockSkewMs(10_000);
    SimTransaction snapshot = coordinator.openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsOnlyNulls();
    commitWrite(getLeader(1), createPut(firstKey, "earlier"));
    assertThat(readBothKeys()).containsExactly("earlier", null);
    commitWrite(getLeader(2), createPut(secondKey, "later"));
    assertThat(awaitValues(snapshot.readKeys(secondKey))).containsOnlyNulls();
  }
}
