package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The leader's cache evicts each snapshot that a scan chooses before the shard retains it, and the
 * pins do not announce the retention, as those of release 1.1.0. The scan tries 8 newer ones. See
 * journal/bugs/scan-fails-after-accepted-loss.md.
 */
final class RetentionLimitTest extends StripeFixture {
  private static final int MAX_RESTART_COUNT = 8;
  private static final int KEY_COUNT = 100;
  private static final Key PREFIX = Key.of("key:");

  private final SimClusterClients clients = new SimClusterClients(cluster);
  private final AsyncTransaction transaction =
      clients.createClient(cluster.getMap()).beginAsyncTransaction(TransactionOptions.READ_ONLY);

  RetentionLimitTest() {
    super(3, 1, NodeSettings.DEFAULT.withStripes(MANUAL).withCacheBytes(4 << 10));
  }

  @Test
  void lastRestartRetainsItsSnapshot() {
    ScanPage firstPage = readFirstPage(MAX_RESTART_COUNT);

    assertThat(readRestAfterRestarts(firstPage).entries()).hasSize(KEY_COUNT - 1);
  }

  @Test
  void scanBeyondTheLimitFailsAfterARestartOfItsServers() {
    ScanPage firstPage = readFirstPage(MAX_RESTART_COUNT + 1);

    assertThatThrownBy(() -> readRestAfterRestarts(firstPage))
        .hasStackTraceContaining("shard 1 has not retained the scan's snapshot");
  }

  @Test
  void rejectedPinsDoNotCountAgainstTheLimit() {
    int[] rejectionCount = {0};
    cluster
        .getNetwork()
        .addFilter(
            sent -> {
              if (!(sent.message() instanceof ShardMessage.PinSnapshot pin)
                  || rejectionCount[0] == MAX_RESTART_COUNT) {
                return true;
              }
              rejectionCount[0]++;
              var rejection =
                  new CoordinatorMessage.Rejected(
                      pin.txnId(), pin.waitId(), ErrorCode.UNAVAILABLE, "lacks the snapshot");
              cluster
                  .getNetwork()
                  .deliverMessage(new Envelope(sent.to(), sent.from(), rejection, sent.epochId()));
              return false;
            });

    ScanPage firstPage = readFirstPage(1);

    assertThat(rejectionCount[0]).isEqualTo(MAX_RESTART_COUNT);
    assertThat(readRestAfterRestarts(firstPage).entries()).hasSize(KEY_COUNT - 1);
  }

  private ScanPage readFirstPage(int evictionCount) {
    writeKeys("key:");
    cluster.getNetwork().addFilter(this::replaceAnnouncingPin);
    List<Envelope> retentions = new ArrayList<>();
    Runnable removeFilter =
        cluster
            .getNetwork()
            .withholdMessages(
                retentions, sent -> sent.message() instanceof ShardMessage.RetainSnapshot);
    CompletableFuture<ScanPage> firstPage = transaction.scanPage(PREFIX, new byte[0], 1);
    long evictedTimestamp = 0;
    for (int i = 0; i < evictionCount; i++) {
      long previousTimestamp = evictedTimestamp;
      simulator.runUntil(
          "the retention of a newer snapshot",
          2000,
          () -> getLastTimestamp(retentions) > previousTimestamp);
      evictedTimestamp = getLastTimestamp(retentions);
      IntStream.range(0, 4).forEach(round -> writeKeys("other:" + round + ":"));
      cluster.getNetwork().deliverMessage(retentions.get(retentions.size() - 1));
    }
    removeFilter.run();
    return clients.awaitResult(firstPage);
  }

  private boolean replaceAnnouncingPin(Envelope sent) {
    if (!(sent.message() instanceof ShardMessage.PinSnapshot pin) || !pin.mayBeRetained()) {
      return true;
    }
    ShardMessage unannounced =
        new ShardMessage.PinSnapshot(
            pin.shardId(),
            pin.txnId(),
            pin.waitId(),
            pin.timestamp(),
            pin.firstSlot(),
            pin.endSlot(),
            pin.isResumed());
    cluster
        .getNetwork()
        .deliverMessage(new Envelope(sent.from(), sent.to(), unannounced, sent.epochId()));
    return false;
  }

  private static long getLastTimestamp(List<Envelope> retentions) {
    return retentions.stream()
        .mapToLong(sent -> ((ShardMessage.RetainSnapshot) sent.message()).timestamp())
        .max()
        .orElse(0);
  }

  private ScanPage readRestAfterRestarts(ScanPage firstPage) {
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    return clients.awaitResult(transaction.scanPage(PREFIX, firstPage.nextCursor(), KEY_COUNT));
  }

  private void writeKeys(String prefix) {
    Write[] puts =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> SimTransaction.createPut(Key.of(prefix + index), "x".repeat(200)))
            .toArray(Write[]::new);
    assertThat(commit(puts)).isEqualTo(OK);
  }
}
