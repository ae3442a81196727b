package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's leader restarts after a scan has its timestamp, and before the first page. */
final class FirstPageTest extends TwoShardFixture {
  private final SimConnection connection = coordinator.openConnection(0);

  @ParameterizedTest
  @ValueSource(classes = {ShardMessage.PinSnapshot.class, ShardMessage.ReadPage.class})
  void firstReadChoosesANewerSnapshot(Class<?> heldType) {
    Reply reply = scanThroughRestart(heldType, TxnOptions.READ_ONLY);

    assertThat(reply).isInstanceOf(TxnReply.Page.class);
    assertThat(((TxnReply.Page) reply).entries()).map(ScanEntry::key).containsExactly(firstKey);
  }

  @Test
  void laterReadNeverChangesItsSnapshot() {
    cluster.awaitReply(
        connection.sendRequest(
            new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, List.of(secondKey))));

    Reply reply = scanThroughRestart(ShardMessage.PinSnapshot.class, null);

    assertThat(SimTransaction.getErrorCode(reply)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private Reply scanThroughRestart(Class<?> heldType, TxnOptions begin) {
    Runnable resume = holdMessages(heldType::isInstance);
    CompletableFuture<Reply> page =
        connection.sendRequest(new TxnRequest.Scan(1, begin, Key.of(""), new byte[0], 10));
    simulator.runUntil("a call of the scan", 1000, () -> !heldMessages.isEmpty());
    commitWrite(observer, SimTransaction.createPut(firstKey, "new"));
    SimServer leader = getLeader(1);
    leader.kill();
    leader.start();
    cluster.waitUntilHealthy();
    resume.run();
    return cluster.awaitReply(page);
  }
}
