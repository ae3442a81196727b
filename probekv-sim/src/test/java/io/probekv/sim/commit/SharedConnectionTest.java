package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection's loop need not host the shard of its request. */
class SharedConnectionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void directLockIsGrantedThroughAnyLoopOfTheLeader(int loopIndex) {
    SimCluster cluster =
        SimCluster.startCluster(
            1, new SimCluster.Settings(3, 3, 3, NodeSettings.DEFAULT).withoutBalancing());
    Key key = cluster.findKey(1, "direct");
    SimConnection coordinator = cluster.openConnection(2);
    TxnRequest read =
        new TxnRequest.Read(1, TxnOptions.DEFAULT, true, List.of(cluster.findKey(2, "first")));
    TxnReply.Values values = (TxnReply.Values) cluster.awaitReply(coordinator.sendRequest(read));

    Reply reply =
        cluster.awaitReply(
            cluster
                .getServer(1)
                .openConnection(loopIndex)
                .sendRequest(
                    new TxnRequest.TryLock(1, values.attempt(), "", 2, true, List.of(key))));

    assertThat(reply).isInstanceOf(TxnReply.Locked.class);
    DirectGrant grant =
        new DirectGrant(1, ((TxnReply.Locked) reply).signedLockToken(), true, List.of(key));
    TxnRequest commit =
        new TxnRequest.Commit(
            1, null, List.of(SimTransaction.createPut(key, "1")), List.of(), List.of(grant));
    assertThat(cluster.awaitReply(coordinator.sendRequest(commit)))
        .isNotInstanceOf(Reply.Failure.class);
  }
}
