package io.probekv.sim.commit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first shard's leader coordinates commits that also write the second shard. */
class DelayedPrepareTest extends TwoShardFixture {
  private static final int ROUND_TRIP_MS = 4;

  private final SimServer leader = getLeader(1);
  private List<Envelope> appends;

  @BeforeEach
  void measureReplicationLatency() {
    network.setConditions(NetworkConditions.createReliable(ROUND_TRIP_MS * 1000 / 2));
    for (int i = 0; i < 150; i++) {
      commitWrite(leader, createAdd(cluster.findKey(1, "other"), 1));
    }
    appends =
        network.recordMessages(
            sent ->
                sent.from() == leader.getId()
                    && sent.message() instanceof RaftMessage.Append append
                    && append.entries().stream()
                        .anyMatch(entry -> mentionsFirstKey(entry.payload())));
  }

  @Test
  void prepareIsProposedWithTheNextUndelayedEntry() {
    CompletableFuture<Reply> reply = startLocalCommit();
    simulator.runForMs(2);
    assertThat(appends).isEmpty();

    CompletableFuture<Reply> urgentReply =
        beginTransaction(leader).commit(createAdd(cluster.findKey(1, "other"), 1));
    simulator.runForMs(1);

    assertThat(appends).isNotEmpty();
    assertThat(cluster.awaitReply(urgentReply)).isEqualTo(OK);
    assertThat(cluster.awaitReply(reply)).isEqualTo(OK);
  }

  @Test
  void prepareWithoutAnUndelayedEntryAddsNoRoundTripToTheCommit() {
    CompletableFuture<Reply> reply = startLocalCommit();
    assertThat(simulator.tryRunUntil(3 * ROUND_TRIP_MS, reply::isDone)).isTrue();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void idleLoopProposesThePrepareAtOnce() {
    simulator.runForMs(20);
    var unused = startLocalCommit();
    simulator.runForMs(2);
    assertThat(appends).isNotEmpty();
  }

  @Test
  void powerLossWhileThePrepareWaitsAbortsOnBothShards() {
    var unused = startLocalCommit();
    simulator.runForMs(2);
    assertThat(appends).isEmpty();

    replaceLeader(1);
    waitUntilPrepared(2);

    assertThat(readBothKeys()).containsExactly(null, null);
  }

  private CompletableFuture<Reply> startLocalCommit() {
    return beginTransaction(leader).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
  }

  private boolean mentionsFirstKey(byte[] payload) {
    return new String(payload, ISO_8859_1).contains(new String(firstKey.getBytes(), ISO_8859_1));
  }
}
