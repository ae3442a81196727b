package io.probekv.cli.admin;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv split}. */
@Command(name = "split", description = "Split a shard while it serves.")
public final class SplitCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Mixin ConnectOptions connect = new ConnectOptions();

  @ArgGroup(multiplicity = "1")
  Position position = new Position();

  static final class Position {
    @Option(names = "--shard", paramLabel = "ID", description = "Split this shard into halves.")
    @Nullable Integer shardId;

    @Option(
        names = "--slot",
        paramLabel = "SLOT",
        description = "Start a new shard at this slot. Safe to repeat.")
    int slot;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (position.shardId == null) {
      OptionChecks.requireRange("--slot", position.slot, 1, Key.SLOT_COUNT - 1);
    }
    // This also reports wrong addresses at once, which the retries below would not.
    AdminClient client = new AdminClient(connect);
    int slot =
        position.shardId == null
            ? position.slot
            : findMiddleSlot(ServerReplies.fetchNewestMap(connect), position.shardId);
    client.callUntilCompleted(new ClusterRequest.Split(slot), TIMEOUT);
    System.out.println("A shard starts at slot " + slot + ".");
    return 0;
  }

  private static int findMiddleSlot(ClusterMap map, int shardId) {
    ShardInfo shard =
        map.shards().stream()
            .filter(candidate -> candidate.id() == shardId)
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("--shard " + shardId + " does not exist"));
    if (shard.getSlotCount() < 2) {
      throw new IllegalArgumentException("--shard " + shardId + " has a single slot");
    }
    return shard.getMiddleSlot();
  }
}
