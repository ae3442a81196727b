package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv trust-disk}. */
@Command(
    name = "trust-disk",
    description = {
      "Declare that a server's disk is current, so that its replicas stop waiting for absent members.",
      "It is refused for a disk that is provably empty or old. If the disk was restored from an older",
      "copy in a way that left no proof, acknowledged commits can be lost.",
      "After a restart of all servers, it also ends the wait for the time of absent shards. The wall",
      "clocks must then be right."
    })
public final class TrustDiskCommand implements Callable<Integer> {
  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--server",
      required = true,
      paramLabel = "ID",
      description = "The server whose disk is current.")
  int serverId;

  @Override
  public Integer call() throws IOException {
    ClusterMap map = ServerReplies.fetchNewestMap(connect);
    ServerInfo server = map.findServer(serverId);
    if (server == null) {
      throw new IllegalArgumentException("--server " + serverId + " is not a member");
    }
    ClusterReply.Resumed reply =
        new AdminClient(
                List.of(server.address()),
                connect
                    .createClientOptions()
                    .withClusterId(ClusterMap.formatClusterId(map.clusterId())))
            .callServer(new ClusterRequest.TrustDisk(serverId), ClusterReply.Resumed.class);
    if (!reply.groupIds().isEmpty()) {
      System.out.println("Server " + serverId + " resumed the groups " + reply.groupIds() + ".");
    }
    if (!reply.refusedGroupIds().isEmpty()) {
      throw new IOException(
          "the disk of server "
              + serverId
              + " is empty or old, or has an exclusion record of release 1.2.0, for the groups "
              + reply.refusedGroupIds()
              + ". Bring the absent servers back. If their disks are lost too, start them on empty"
              + " directories and run 'probekv accept-loss'");
    }
    if (reply.groupIds().isEmpty()) {
      System.out.println("Server " + serverId + " has no replica that waits for recovery.");
    }
    System.out.println("It does not wait for the time of absent shards.");
    return 0;
  }
}
