package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.backup.BackupEntry;
import io.probekv.backup.SimBackup;
import io.probekv.client.feed.FeedOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore counts only the time for which the source ran against a TTL. */
final class RestoredTtlTest extends FeedFixture {
  private static final long TTL_MS = 600_000;
  private static final long SKEW_MS = 1_800_000;

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "600000, false"})
  void restartWithAllClocksAheadShortensNoTtl(long msBeforeEnd, boolean isSplit) {
    SimBackup backup = new SimBackup(cluster, client, startFeed().getStartCursor());
    long startMs = simulator.getNowMs();
    Key shortLivedKey = cluster.findKey(2, "short-lived");
    commitWrites(new Write.Put(firstKey, new byte[1], TTL_MS));
    simulator.runForMs(5000);
    commitWrites(
        new Write.Put(secondKey, new byte[1], TTL_MS - 5000),
        new Write.Put(shortLivedKey, new byte[1], 2000));
    if (isSplit) {
      splitAt(firstKey);
    }
    simulator.runForMs(5000);

    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(server -> server.setClockSkewMs(SKEW_MS));
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    long timestamp = fetchSummary().resolvedTimestamp() - 1000 * msBeforeEnd;
    long elapsedMs = simulator.getNowMs() - startMs;

    List<BackupEntry> entries = backup.restoreEntries(timestamp);
    assertThat(entries).extracting(BackupEntry::key).containsExactlyInAnyOrder(firstKey, secondKey);
    assertThat(entries)
        .allSatisfy(
            entry -> assertThat(entry.ttlMs()).isBetween(TTL_MS - elapsedMs, TTL_MS - 8000));
  }

  @Test
  void outageWithoutARestartCountsAgainstATtl() {
    SimBackup backup = new SimBackup(cluster, client, startFeed().getStartCursor());
    simulator.runForMs(5000);
    long startMs = simulator.getNowMs();
    commitWrites(
        new Write.Put(firstKey, new byte[1], TTL_MS),
        new Write.Put(secondKey, new byte[1], 10_000));
    Runnable resume = holdMessages(RaftMessage.class::isInstance);
    simulator.runForMs(20_000);
    resume.run();
    cluster.waitUntilHealthy();

    assertOnlyFirstKeyIsRestored(backup, startMs);
  }

  @Test
  void lockWaitOnAnotherShardCountsAgainstATtl() {
    SimBackup backup = new SimBackup(cluster, client, startFeed().getStartCursor());
    simulator.runForMs(5000);
    SimTransaction holder = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(holder.readForUpdate(secondKey));
    long startMs = simulator.getNowMs();
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction()
            .commit(new Write.Put(firstKey, new byte[1], TTL_MS), new Write.Delete(secondKey));
    simulator.runForMs(9000);
    cluster.awaitReply(holder.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);

    assertOnlyFirstKeyIsRestored(backup, startMs);
  }

  @Test
  void consumersTtlIsEqualOnAllReplicasAfterAnOutageDuringALockWait() {
    String cursor = startFeed().getStartCursor().toString();
    SimTransaction holder = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(holder.readForUpdate(secondKey));
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction()
            .commit(new Write.Put(firstKey, new byte[1], TTL_MS), new Write.Delete(secondKey));
    simulator.runForMs(4000);
    // The leader applies the outcome ahead of its last cutoffs, and the followers after them.
    int leaderId = cluster.getLeaderId(1);
    Runnable resume =
        cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    envelope.to() != leaderId || !(envelope.message() instanceof RaftMessage));
    simulator.runForMs(800);
    cluster.awaitReply(holder.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    simulator.runForMs(10);
    resume.run();

    List<Long> ttlsMs = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      pollCommits(subscribe(FeedOptions.DEFAULT.withCursor(cursor)), 1000).stream()
          .flatMap(delivered -> delivered.writes().stream())
          .filter(Write.Put.class::isInstance)
          .forEach(put -> ttlsMs.add(((Write.Put) put).ttlMs()));
      SimServer leader = getLeader(1);
      leader.kill();
      simulator.runForMs(2000);
      leader.start();
      cluster.waitUntilHealthy();
    }

    assertThat(ttlsMs).hasSize(2).containsOnly(ttlsMs.get(0));
    assertThat(ttlsMs.get(0)).isLessThan(TTL_MS - 4400);
  }

  @Test
  void scanHasTheTtlOfAShardsFirstExpiringKey() {
    simulator.runForMs(30_000);
    SimConnection connection = coordinator.openConnection(0);
    commitWrites(new Write.Put(firstKey, new byte[1], TTL_MS));
    // Another shard chooses the snapshot, before the first periodic cutoff.
    cluster.awaitReply(
        connection.sendRequest(
            new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, List.of(secondKey))));

    TxnReply.Page page =
        (TxnReply.Page)
            cluster.awaitReply(
                connection.sendRequest(new TxnRequest.Scan(1, null, firstKey, new byte[0], 1)));

    assertThat(page.entries().get(0).ttlMs()).isBetween(TTL_MS - 100, TTL_MS + 100);
  }

  private void assertOnlyFirstKeyIsRestored(SimBackup backup, long startMs) {
    simulator.runForMs(3000);
    long timestamp = fetchSummary().resolvedTimestamp();
    long remainingMs = startMs + TTL_MS - simulator.getNowMs();

    List<BackupEntry> entries = backup.restoreEntries(timestamp);

    assertThat(entries).extracting(BackupEntry::key).containsExactly(firstKey);
    assertThat(entries.get(0).ttlMs()).isBetween(remainingMs, remainingMs + 1000);
  }
}
