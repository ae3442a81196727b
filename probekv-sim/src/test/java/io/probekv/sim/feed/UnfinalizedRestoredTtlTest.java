package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.backup.SimBackup;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.ClusterVersions;
import org.junit.jupiter.api.Test;

/** Like {@link RestoredTtlTest}, before {@code upgrade finalize}. */
final class UnfinalizedRestoredTtlTest extends FeedFixture {
  UnfinalizedRestoredTtlTest() {
    super(ClusterVersions.FIRST);
  }

  @Test
  void keyThatExpiredDuringAnOutageIsNotRestored() {
    SimBackup backup = new SimBackup(cluster, client, startFeed().getStartCursor());
    simulator.runForMs(5000);
    commitWrites(new Write.Put(secondKey, new byte[1], 10_000));
    Runnable resume = holdMessages(RaftMessage.class::isInstance);
    simulator.runForMs(20_000);
    resume.run();
    cluster.waitUntilHealthy();
    simulator.runForMs(3000);

    assertThat(backup.restoreEntries(fetchSummary().resolvedTimestamp())).isEmpty();
  }
}
