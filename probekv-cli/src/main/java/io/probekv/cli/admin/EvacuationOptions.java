package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.server.command.OptionChecks;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the procedure that {@code drain} and {@code remove} share. */
final class EvacuationOptions {
  private static final long POLL_INTERVAL_MS = 500;

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--server",
      required = true,
      paramLabel = "ID",
      description = "The server's id, as shown by status.")
  int serverId;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "S",
      description = "How long to wait for completion; 0 does not wait. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 3600;

  void setState(ServerState state) {
    OptionChecks.requireRange("--server", serverId, 1, Integer.MAX_VALUE);
    OptionChecks.requireRange("--timeout-seconds", timeoutSeconds, 0, Integer.MAX_VALUE);
    new AdminClient(connect)
        .callServer(new ClusterRequest.SetServerState(serverId, state), Reply.Ok.class);
    System.out.println("Server " + serverId + " is " + state + ".");
  }

  /**
   * Sets {@code state}, and prints progress until the server has no replicas or, if removed, is no
   * longer a member.
   */
  void evacuateServer(ServerState state) throws InterruptedException, TimeoutException {
    setState(state);
    if (timeoutSeconds == 0) {
      return;
    }
    AdminClient otherMembers = new AdminClient(connect).excludeServer(serverId);
    long startNanos = System.nanoTime();
    long printedCount = -1;
    while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
      ClusterMap map = otherMembers.fetchMap();
      ServerInfo server = map.findServer(serverId);
      long replicaCount =
          map.listGroups().stream().filter(group -> group.hasMember(serverId)).count();
      if (replicaCount != printedCount) {
        System.out.println("Replicas on server " + serverId + ": " + replicaCount);
        printedCount = replicaCount;
      }
      if (state == ServerState.REMOVING
          ? server == null
          : server != null && server.state() == state && replicaCount == 0) {
        System.out.println("Server " + serverId + " can be stopped.");
        return;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    throw new TimeoutException(
        "server "
            + serverId
            + " still has "
            + printedCount
            + " replicas after --timeout-seconds "
            + timeoutSeconds
            + "; the cluster continues to move them");
  }
}
