package io.probekv.cli.admin;

import io.probekv.cli.ConnectOptions;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ServerInfo;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv vouch}. */
@Command(
    name = "vouch",
    description = {
      "Declare that a server's disk is current, so that its replicas stop waiting for absent members.",
      "If the disk was restored from an older copy, acknowledged commits can be lost."
    })
public final class VouchCommand implements Callable<Integer> {
  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--server",
      required = true,
      paramLabel = "ID",
      description = "The server whose disk is current.")
  int serverId;

  @Override
  public Integer call() {
    ServerInfo server = new AdminClient(connect).fetchMap().findServer(serverId);
    if (server == null) {
      throw new IllegalArgumentException("--server " + serverId + " is not a member");
    }
    List<Integer> groupIds =
        new AdminClient(List.of(server.address()), connect.createClientOptions())
            .callServer(new ClusterRequest.Vouch(serverId), ClusterReply.Vouched.class)
            .groupIds();
    System.out.println(
        groupIds.isEmpty()
            ? "Server " + serverId + " has no replica with data that waits for recovery."
            : "Server " + serverId + " resumed the groups " + groupIds + ".");
    return 0;
  }
}
