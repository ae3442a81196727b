package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the procedure that {@code drain} and {@code remove} share. */
final class EvacuationOptions {
  private static final long POLL_INTERVAL_MS = 500;
  private static final long POLL_INTERVAL_MS_PER_SERVER = 10;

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
  void evacuateServer(ServerState state)
      throws IOException, InterruptedException, TimeoutException {
    setState(state);
    if (timeoutSeconds == 0) {
      return;
    }
    ClientOptions options = connect.createClientOptions();
    ClusterMap map = ServerReplies.fetchMap(connect.getAddresses(), options);
    EvacuationProgress progress = new EvacuationProgress(serverId, state);
    long startNanos = System.nanoTime();
    long printedCount = -1;
    while (true) {
      ServerReplies<InspectReply.Status> statuses =
          ServerReplies.queryMembers(
                  map, options, new InspectRequest.GetStatus(), InspectReply.Status.class)
              .requireReply();
      map = statuses.map();
      String obstacle = progress.findObstacle(statuses);
      if (progress.getReplicaCount() != printedCount) {
        printedCount = progress.getReplicaCount();
        System.out.println("Replicas on server " + serverId + ": " + printedCount);
      }
      if (obstacle == null) {
        System.out.println("Server " + serverId + " can be stopped.");
        return;
      }
      if (System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
        throw new TimeoutException(
            "server %d %s after --timeout-seconds %d%s"
                .formatted(
                    serverId,
                    obstacle,
                    timeoutSeconds,
                    printedCount > 0 && !map.isActive(serverId)
                        ? "; the cluster continues to move them"
                        : ""));
      }
      Thread.sleep(Math.max(POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_SERVER * map.servers().size()));
    }
  }
}
