package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.backup.BackupEntry;
import io.probekv.cli.backup.SimBackup;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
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
}
