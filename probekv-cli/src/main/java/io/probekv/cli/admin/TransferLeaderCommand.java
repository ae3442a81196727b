package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.wire.ClusterVersions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv transfer-leader}. */
@Command(
    name = "transfer-leader",
    description = {
      "Make a server the leader of shards that it has a replica of. Safe to repeat.",
      "Balancing may move the leaderships again, unless the servers run with --no-balancing."
    })
public final class TransferLeaderCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--shards",
      required = true,
      split = ",",
      paramLabel = "ID",
      description = "The shards. 0 is the placement group.")
  List<Integer> shardIds = List.of();

  @Option(names = "--server", required = true, paramLabel = "ID", description = "The new leader.")
  int serverId;

  @Override
  public Integer call() throws InterruptedException {
    AdminClient client = new AdminClient(connect);
    int clusterVersion =
        client
            .callServer(new InspectRequest.GetVersion(), InspectReply.Version.class)
            .clusterVersion();
    if (clusterVersion < ClusterVersions.THIRD) {
      throw new IllegalArgumentException(
          "the cluster version is %d, expected at least %d; run 'probekv upgrade finalize' first"
              .formatted(clusterVersion, ClusterVersions.THIRD));
    }
    for (int shardId : shardIds) {
      client.callUntilCompleted(new ClusterRequest.TransferLeader(shardId, serverId), TIMEOUT);
      System.out.println("Server " + serverId + " leads shard " + shardId + ".");
    }
    return 0;
  }
}
