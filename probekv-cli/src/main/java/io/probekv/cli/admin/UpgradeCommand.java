package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code probekv upgrade finalize}. */
@Command(name = "upgrade", description = "Complete a rolling upgrade.")
public final class UpgradeCommand {
  private static final long SPREAD_TIMEOUT_S = 30;
  private static final long POLL_INTERVAL_MS = 250;

  @Command(
      name = "finalize",
      description = {
        "Raise the cluster version to the newest that the servers' release supports.",
        "It is refused unless every server runs such a release. Older ones cannot start afterwards."
      })
  void finalizeUpgrade(@Mixin ConnectOptions connect) throws IOException, InterruptedException {
    ServerReplies<InspectReply.Version> versions = queryVersions(connect);
    int targetVersion = findMax(versions, version -> version.release().newestVersion());
    boolean isFinalized = findMax(versions, InspectReply.Version::clusterVersion) >= targetVersion;
    new AdminClient(connect)
        .callServer(new ClusterRequest.FinalizeUpgrade(targetVersion), Reply.Ok.class);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(SPREAD_TIMEOUT_S);
    while (!listLaggingServers(versions, targetVersion).isEmpty()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "cluster version "
                + targetVersion
                + " is finalized, but servers "
                + listLaggingServers(versions, targetVersion)
                + " have not received it within "
                + SPREAD_TIMEOUT_S
                + " s; see 'probekv status'");
      }
      Thread.sleep(POLL_INTERVAL_MS);
      versions = queryVersions(connect);
    }
    versions.printErrors();
    System.out.println(
        "The cluster version is " + (isFinalized ? "already " : "now ") + targetVersion + ".");
  }

  private static ServerReplies<InspectReply.Version> queryVersions(ConnectOptions connect)
      throws IOException {
    return ServerReplies.queryServers(
        connect, new InspectRequest.GetVersion(), InspectReply.Version.class);
  }

  private static int findMax(
      ServerReplies<InspectReply.Version> versions, ToIntFunction<InspectReply.Version> getter) {
    return versions.replies().values().stream().mapToInt(getter).max().orElseThrow();
  }

  private static List<Integer> listLaggingServers(
      ServerReplies<InspectReply.Version> versions, int targetVersion) {
    return versions.replies().entrySet().stream()
        .filter(entry -> entry.getValue().clusterVersion() < targetVersion)
        .map(Map.Entry::getKey)
        .filter(serverId -> !versions.map().isRemoved(serverId))
        .toList();
  }
}
