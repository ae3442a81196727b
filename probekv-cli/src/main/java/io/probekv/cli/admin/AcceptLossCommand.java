package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.status.ClusterReport;
import io.probekv.cli.status.ShardHealth;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.PossibleLosses;
import io.probekv.protocol.cluster.ReplicaStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv accept-loss}. */
@Command(
    name = "accept-loss",
    description = {
      "Resume shards that have lost most of their disks from the best replica that is left.",
      "A shard of which no copy is left resumes empty, if --empty-shards names it too.",
      "Without --shards it only lists them, with the commits that may be missing."
    })
public final class AcceptLossCommand implements Callable<Integer> {
  @Mixin ConnectOptions connect = new ConnectOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--shards",
      split = ",",
      paramLabel = "ID",
      description = "The shards to resume; 0 is the placement group.")
  List<Integer> shardIds = List.of();

  @Option(
      names = "--empty-shards",
      split = ",",
      paramLabel = "ID",
      description = "Those of --shards that may resume without any keys.")
  List<Integer> emptyShardIds = List.of();

  @Option(
      names = "--loss-ids",
      split = ",",
      paramLabel = "ID",
      description =
          "The losses to accept, as the listing prints them. A loss that has grown needs its id.")
  List<String> lossIds = List.of();

  @Override
  public Integer call() throws IOException {
    ClusterReport report =
        ClusterReport.fetchReport(connect.getAddresses(), connect.createClientOptions());
    List<ShardHealth> stopped =
        report.shards().stream()
            .filter(shard -> shard.possibleLoss() != null)
            .filter(shard -> shardIds.isEmpty() || shardIds.contains(shard.id()))
            .toList();
    List<Integer> stoppedIds = stopped.stream().map(ShardHealth::id).toList();
    for (int shardId : shardIds) {
      if (!stoppedIds.contains(shardId)) {
        throw new IllegalArgumentException(
            "shard "
                + shardId
                + " in --shards does not wait for the acceptance of a loss; see 'probekv status'");
      }
    }
    if (stopped.isEmpty()) {
      printLine("No shard waits for the acceptance of a loss.");
      for (ShardHealth shard : report.shards()) {
        if (shard.state() == ShardHealth.State.UNAVAILABLE) {
          printLine(shard.formatName() + " is unavailable: " + String.join("; ", shard.causes()));
        }
      }
      return 0;
    }
    stopped.forEach(shard -> printLine(shard.formatName() + ": " + shard.possibleLoss()));
    printLine(
        "Acknowledged transactions may be missing, or be applied only on their other shards.");
    List<Integer> emptyIds =
        stopped.stream()
            .filter(shard -> ReplicaStatus.TOTAL_LOSS.equals(shard.possibleLoss()))
            .map(ShardHealth::id)
            .toList();
    List<String> currentLossIds =
        stopped.stream()
            .map(shard -> PossibleLosses.computeLossId(shard.id(), getLoss(shard)))
            .toList();
    // A copy may have vanished since the listing from which the operator took --shards.
    boolean isLossChanged =
        lossIds.isEmpty()
            ? stopped.stream().anyMatch(shard -> PossibleLosses.hasGrown(getLoss(shard)))
            : !lossIds.containsAll(currentLossIds);
    if (shardIds.isEmpty() || !emptyShardIds.containsAll(emptyIds) || isLossChanged) {
      printLine(
          "Nothing was changed. To accept that, repeat the command with "
              + "--loss-ids "
              + String.join(",", currentLossIds)
              + " "
              + (emptyIds.isEmpty() ? "" : "--empty-shards " + formatIds(emptyIds) + " ")
              + "--shards "
              + formatIds(stoppedIds));
      return 1;
    }
    resumeShards(report, stopped, currentLossIds);
    printLine(
        "Resumed the shards "
            + stoppedIds
            + ". They serve after 2 s, or 50 ms for each server if that is longer.");
    return 0;
  }

  private void resumeShards(
      ClusterReport report, List<ShardHealth> stopped, List<String> acceptedLossIds)
      throws IOException {
    Set<Integer> remainingIds = new HashSet<>(shardIds);
    for (ClusterReport.ServerRow server : report.servers()) {
      if (server.up()
          && stopped.stream().anyMatch(shard -> shard.replicas().contains(server.id()))) {
        new AdminClient(
                List.of(server.address()),
                connect.createClientOptions().withClusterId(report.clusterId()))
            .callServer(
                new ClusterRequest.AcceptLoss(shardIds, acceptedLossIds),
                ClusterReply.Resumed.class)
            .groupIds()
            .forEach(remainingIds::remove);
      }
    }
    if (!remainingIds.isEmpty()) {
      throw new IOException(
          "no server resumed the shards " + remainingIds + "; see 'probekv status'");
    }
  }

  private static String getLoss(ShardHealth shard) {
    return Objects.requireNonNull(shard.possibleLoss());
  }

  private static String formatIds(List<Integer> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(Printable.escapeText(line));
  }
}
