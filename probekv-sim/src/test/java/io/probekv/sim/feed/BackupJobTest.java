package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RestoreOptions;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which job the placement leader gives to a repeated command. */
final class BackupJobTest extends FeedFixture {
  @ParameterizedTest
  @EnumSource(BackupJob.Kind.class)
  void commandJoinsOnlyAJobThatIsRunning(BackupJob.Kind kind) {
    assertThat(startJob(1, kind).id()).isEqualTo(1);
    assertThat(startJob(2, kind).id()).isEqualTo(1);

    BackupJob.Status success = endFirstJob();

    assertThat(startJob(1, kind).status()).as("a resent request").isEqualTo(success);
    BackupJob repeat = startJob(3, kind);
    assertThat(repeat.id()).isEqualTo(3);
    assertThat(repeat.status().state()).isEqualTo(BackupJob.State.RUNNING);
  }

  @Test
  void deposedCoordinatorCannotCreateTheSnapshotOfAnEndedJob() {
    startJob(1, BackupJob.Kind.BACKUP);
    endFirstJob();
    ClusterRequest create =
        new ClusterRequest.CreateSnapshot(BackupJob.formatSnapshotName(1), 5, 0, 60_000);

    assertThatThrownBy(
            () -> clients.awaitResult(ShardControl.of(client).getTransport().callCluster(create)))
        .hasMessageContaining("is of a backup job that has ended");
  }

  private BackupJob.Status endFirstJob() {
    BackupJob.Status success = new BackupJob.Status(BackupJob.State.SUCCEEDED, "done", 0);
    cluster
        .getServers()
        .forEach(
            server -> server.getNode(0).getPlacement().exchangeBackupJobs(Map.of(1L, success)));
    simulator.runForMs(1000);
    return success;
  }

  private BackupJob startJob(long id, BackupJob.Kind kind) {
    BackupJob.Spec spec =
        new BackupJob.Spec(kind, "s3://bucket/a", "", 0, 0, RestoreOptions.DEFAULT);
    ClusterRequest request = new ClusterRequest.StartBackupJob(id, spec);
    return ((ClusterReply.BackupJobs)
            clients.awaitResult(ShardControl.of(client).getTransport().callCluster(request)))
        .jobs()
        .get(0);
  }
}
