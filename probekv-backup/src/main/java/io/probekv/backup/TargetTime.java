package io.probekv.backup;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.ServerConnection;
import java.time.Duration;
import java.util.List;

/**
 * Brings the time of a restore's target up to the backup's. At an earlier time, it would accept a
 * request whose idempotency record had expired in the source.
 */
final class TargetTime {
  /** A smaller lag is awaited, since a raised time stays ahead of the wall clocks. */
  private static final long MAX_AWAITED_LAG_MICROS = 5_000_000;

  private static final long POLL_INTERVAL_MS = 200;
  private static final int MAX_ASKED_SERVERS = 9;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private TargetTime() {}

  /** Returns once every shard of {@code prefix} has served a snapshot after {@code timestamp}. */
  static void advancePast(ProbeKvClient client, ClientOptions options, Key prefix, long timestamp)
      throws InterruptedException {
    while (true) {
      long lagMicros =
          timestamp - SnapshotScanner.readFirstKeys(client, prefix).snapshotTimestamp();
      if (lagMicros < 0) {
        return;
      }
      if (lagMicros > MAX_AWAITED_LAG_MICROS) {
        raiseTime(client.getClusterMap(), options, timestamp, lagMicros);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private static void raiseTime(
      ClusterMap map, ClientOptions options, long timestamp, long lagMicros) {
    List<Reply> replies =
        ServerConnection.sendToAll(
            map.servers().stream().limit(MAX_ASKED_SERVERS).map(ServerInfo::address).toList(),
            Conversions.toConnectionOptions(options).withClusterId(map.clusterId()),
            new TxnRequest.RaiseTime(timestamp),
            REQUEST_TIMEOUT);
    if (replies.stream().allMatch(Reply.Failure.class::isInstance)) {
      throw new IllegalStateException(
          "the backup's time is "
              + lagMicros / 1_000_000
              + " s ahead of the cluster's, which could not be raised: "
              + ((Reply.Failure) replies.get(0)).message());
    }
  }
}
