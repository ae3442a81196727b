package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The change feed shows a striped counter as one plain key. */
final class StripedFeedTest extends StripeFixture {
  StripedFeedTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
  }

  @Test
  void feedHasOnlyTheClientsWrites() {
    SimClusterClients clients = new SimClusterClients(cluster);
    ProbeKvClient client = clients.createClient(cluster.getMap());
    clients.awaitResult(client.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false));
    Subscription subscription = clients.awaitResult(client.subscribeAsync(FeedOptions.DEFAULT));

    assertThat(commit(createAdd(1))).isEqualTo(OK);
    restripe(3);
    sendHint(3);
    assertThat(commit(createPayment(1, 5))).isEqualTo(OK);
    assertThat(readPart(counter.getStripe(1))).asString().isEqualTo("5");
    assertThat(commit(new Write.Add(counter, -6, 0))).isEqualTo(OK);
    assertThat(commit(SimTransaction.createPut(counter, "40"))).isEqualTo(OK);
    restripe(1);
    assertThat(commit(new Write.Delete(counter))).isEqualTo(OK);

    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      clients.awaitResult(subscription.pollAsync(Duration.ofSeconds(1))).listCommits().stream()
          .flatMap(commit -> commit.writes().stream())
          .filter(write -> write.key().startsWith(counter))
          .forEach(writes::add);
    }
    assertThat(writes).hasSize(5).allMatch(write -> write.key().equals(counter));
    assertThat(writes.subList(0, 3)).containsExactly(createAdd(1), createAdd(5), createAdd(-6));
    assertThat(((Write.Put) writes.get(3)).value()).asString().isEqualTo("40");
    assertThat(writes.get(4)).isEqualTo(new Write.Delete(counter));
  }

  @Test
  void putThatReplacesACounterHasTheTtlLeftAfterItsLockWait() {
    SimClusterClients clients = new SimClusterClients(cluster);
    ProbeKvClient client = clients.createClient(cluster.getMap());
    assertThat(commit(createAdd(1))).isEqualTo(OK);
    restripe(3);
    clients.awaitResult(client.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false));
    Subscription subscription = clients.awaitResult(client.subscribeAsync(FeedOptions.DEFAULT));
    Key lockedKey = cluster.findKey(getShardId(counter) % 4 + 1, "locked");
    SimTransaction holder = beginTransaction();
    cluster.awaitReply(holder.readForUpdate(lockedKey));
    SimTransaction writer = beginTransaction();
    cluster.awaitReply(writer.readForUpdate(counter));
    var unused =
        writer.commit(new Write.Put(counter, new byte[1], 60_000), new Write.Delete(lockedKey));
    simulator.runForMs(5000);
    cluster.awaitReply(holder.rollback());

    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      clients
          .awaitResult(subscription.pollAsync(Duration.ofSeconds(1)))
          .listCommits()
          .forEach(commit -> writes.addAll(commit.writes()));
    }

    assertThat(writes)
        .filteredOn(Write.Put.class::isInstance)
        .singleElement()
        .satisfies(put -> assertThat(((Write.Put) put).ttlMs()).isBetween(54_900L, 55_200L));
  }
}
