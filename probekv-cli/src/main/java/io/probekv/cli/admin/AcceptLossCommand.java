package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.cli.status.ClusterReport;
import io.probekv.cli.status.ShardHealth;
import io.probekv.client.ClientOptions;
import io.probekv.core.loss.Loss;
import io.probekv.core.loss.LossPlanner;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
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
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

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
      description = "The losses to accept, as the listing prints them. Any other loss is refused.")
  List<String> lossIds = List.of();

  @Option(
      names = "--lost-machines-are-off",
      description =
          "Confirm that the lost disks will never run again, and that every server that does not"
              + " answer is stopped, not merely unreachable.")
  boolean areLostMachinesOff;

  @Override
  public Integer call() throws IOException {
    ServerReplies<InspectReply.Version> versions =
        ServerReplies.queryServers(
            connect, new InspectRequest.GetVersion(), InspectReply.Version.class);
    requireCurrentRelease(versions);
    LossPlanner planner = collectInventories(versions.map());
    if (planner.hasIndependentEpochs()) {
      return joinEpochs(planner);
    }
    List<Loss> losses =
        planner.listLosses().stream()
            .filter(loss -> shardIds.isEmpty() || shardIds.contains(loss.getGroupId()))
            .toList();
    List<Integer> stoppedIds = losses.stream().map(Loss::getGroupId).toList();
    for (int shardId : shardIds) {
      if (!stoppedIds.contains(shardId)) {
        throw new IllegalArgumentException(
            "shard "
                + shardId
                + " in --shards does not wait for the acceptance of a loss; see 'probekv status'");
      }
    }
    if (losses.isEmpty()) {
      printUnavailableShards(planner);
      return 0;
    }
    printLosses(losses, planner, versions);
    List<Integer> emptyIds = losses.stream().filter(Loss::isEmpty).map(Loss::getGroupId).toList();
    List<String> currentLossIds = losses.stream().map(Loss::computeId).toList();
    if (shardIds.isEmpty()
        || !areLostMachinesOff
        || !emptyShardIds.containsAll(emptyIds)
        || !lossIds.containsAll(currentLossIds)) {
      printLine(
          "Nothing was changed. To accept that, repeat the command with --lost-machines-are-off"
              + " --loss-ids "
              + String.join(",", currentLossIds)
              + " "
              + (emptyIds.isEmpty() ? "" : "--empty-shards " + formatIds(emptyIds) + " ")
              + "--shards "
              + formatIds(stoppedIds));
      return 1;
    }
    ClusterRequest.StartEpoch plan = planner.createPlan(losses, new SecureRandom().nextLong());
    executePlan(plan, planner.listAnsweringServers());
    printLine(
        "Resumed the shards "
            + stoppedIds
            + " in cluster epoch "
            + ClusterEpoch.getNumber(plan.map().getEpochId())
            + ". Each serves once its copy has reached a second server.");
    return 0;
  }

  /** Returns the exit code. */
  private int joinEpochs(LossPlanner planner) throws IOException {
    printLine(
        "Some servers have accepted losses of different shards without each other, and exchange no"
            + " messages. A common cluster epoch keeps each of those shards as it has resumed.");
    if (!areLostMachinesOff || !shardIds.isEmpty()) {
      printLine(
          "Nothing was changed. To start it, omit --shards and repeat the command with"
              + " --lost-machines-are-off");
      return 1;
    }
    ClusterRequest.StartEpoch plan = planner.createPlan(List.of(), new SecureRandom().nextLong());
    executePlan(plan, planner.listAnsweringServers());
    printLine("Started cluster epoch " + ClusterEpoch.getNumber(plan.map().getEpochId()) + ".");
    return 0;
  }

  private static void requireCurrentRelease(ServerReplies<InspectReply.Version> versions) {
    List<Integer> oldServerIds =
        versions.replies().entrySet().stream()
            .filter(entry -> entry.getValue().release().newestVersion() < ClusterVersions.THIRD)
            .map(Map.Entry::getKey)
            .toList();
    if (!oldServerIds.isEmpty()) {
      throw new IllegalArgumentException(
          "servers "
              + oldServerIds
              + " run a release without cluster epochs; restart them with release "
              + ReleaseInfo.getCurrent().name()
              + " first");
    }
  }

  private LossPlanner collectInventories(ClusterMap map) throws IOException {
    ServerReplies<ClusterReply.ServerInventory> result =
        ServerReplies.queryMembers(
                map,
                connect.createClientOptions(),
                new ClusterRequest.GetInventory(),
                ClusterReply.ServerInventory.class)
            .requireReply();
    return new LossPlanner(
        result.map(),
        result.replies().entrySet().stream()
            .filter(entry -> entry.getKey() == entry.getValue().inventory().serverId())
            .map(entry -> entry.getValue().inventory())
            .toList());
  }

  private void printUnavailableShards(LossPlanner planner) throws IOException {
    printLine("No shard waits for the acceptance of a loss.");
    ClusterReport report =
        ClusterReport.fetchReport(connect.getAddresses(), connect.createClientOptions());
    for (ShardHealth shard : report.shards()) {
      if (shard.state() == ShardHealth.State.UNAVAILABLE) {
        printLine(shard.formatName() + " is unavailable: " + String.join("; ", shard.causes()));
      }
    }
    planner.listBlockingCauses().forEach(this::printLine);
  }

  private void printLosses(
      List<Loss> losses, LossPlanner planner, ServerReplies<InspectReply.Version> versions) {
    for (Loss loss : losses) {
      for (ShardInfo group : loss.groups()) {
        printLine(
            ShardHealth.formatName(group.id(), group.firstSlot(), group.endSlot())
                + (group.id() == loss.getGroupId()
                    ? ": " + loss.formatDescription()
                    : ": resumes with shard "
                        + loss.getGroupId()
                        + ", which has missed its split"));
      }
    }
    printLine(
        "Acknowledged transactions may be missing, or be applied only on their other shards.");
    List<Integer> absentIds =
        planner.getMap().servers().stream()
            .map(ServerInfo::id)
            .filter(serverId -> !planner.listAnsweringServers().contains(serverId))
            .toList();
    if (!absentIds.isEmpty()) {
      printLine(
          "Servers "
              + absentIds
              + " have not answered. Any later commits that they have of these shards are lost too.");
    }
    if (versions.replies().values().stream()
        .allMatch(version -> version.clusterVersion() < ClusterVersions.THIRD)) {
      printLine("The acceptance finalizes the upgrade, so no server can be rolled back after it.");
    }
  }

  /** The first server refuses the plan of a concurrent command before any other has this one. */
  private void executePlan(ClusterRequest.StartEpoch plan, List<Integer> serverIds)
      throws IOException {
    ClientOptions options =
        connect
            .createClientOptions()
            .withClusterId(ClusterMap.formatClusterId(plan.map().clusterId()));
    String firstAddress = Objects.requireNonNull(plan.map().findServer(serverIds.get(0))).address();
    new AdminClient(List.of(firstAddress), options).callServer(plan, Reply.Ok.class);
    Map<Integer, String> errors = new TreeMap<>();
    serverIds.forEach(serverId -> errors.put(serverId, ""));
    long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    // A server syncs several files before it replies, and executes a repeated plan only once.
    while (true) {
      ServerReplies<Reply.Ok> result =
          ServerReplies.queryMembers(plan.map(), options, plan, Reply.Ok.class);
      errors.keySet().retainAll(result.errors().keySet());
      errors.replaceAll((serverId, error) -> result.errors().getOrDefault(serverId, error));
      if (errors.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        break;
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
    if (!errors.isEmpty()) {
      throw new IOException(
          "the epoch has started, but some servers did not confirm it: "
              + errors
              + "; run 'probekv accept-loss' again for any shard that stays stopped");
    }
  }

  private static String formatIds(List<Integer> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(Printable.escapeText(line));
  }
}
