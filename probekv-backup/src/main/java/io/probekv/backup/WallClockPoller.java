package io.probekv.backup;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.feed.WallClockSample;
import io.probekv.transport.ServerConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the offset of the servers' wall clocks from the cluster's time. Thread-safe. */
public final class WallClockPoller {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SECOND_POLL_TIMEOUT = Duration.ofMillis(2500);
  private static final int MAX_POLLED_SERVERS = 9;

  private final ProbeKvClient client;
  private final ClientOptions options;
  private volatile @Nullable WallClockSample latestSample;

  public WallClockPoller(ProbeKvClient client, ClientOptions options) {
    this.client = client;
    this.options = options;
  }

  @Nullable WallClockSample findLatestSample() {
    return latestSample;
  }

  Void pollUntilInterrupted() throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      pollServers();
    }
  }

  void pollServers() {
    WallClockSample sample = confirmSample(this::requestSample);
    if (sample != null) {
      latestSample = sample;
    }
  }

  /**
   * Returns the sample that {@code poll} takes within a timeout. One without a majority makes its
   * time ambiguous for good, so a server that was only late gets a second poll.
   */
  static @Nullable WallClockSample confirmSample(
      Function<Duration, @Nullable WallClockSample> poll) {
    WallClockSample first = poll.apply(POLL_INTERVAL);
    return first == null || first.uncertaintyMicros() == 0
        ? first
        : Objects.requireNonNullElse(poll.apply(SECOND_POLL_TIMEOUT), first);
  }

  private @Nullable WallClockSample requestSample(Duration timeout) {
    ClusterMap map = client.getClusterMap();
    List<ServerInfo> servers = new ArrayList<>(map.servers());
    Collections.shuffle(servers);
    long hostUnixMicros = 1000 * System.currentTimeMillis();
    List<WallClockSample> samples = new ArrayList<>();
    for (Reply reply :
        ServerConnection.sendToAll(
            servers.stream().limit(MAX_POLLED_SERVERS).map(ServerInfo::address).toList(),
            Conversions.toConnectionOptions(options).withClusterId(map.clusterId()),
            new TxnRequest.Ping(/* requestsTimestamp= */ false, /* requestsWallClock= */ true),
            timeout)) {
      if (reply instanceof TxnReply.Pong pong && pong.wallClock() != null) {
        samples.add(pong.wallClock());
      }
    }
    return samples.isEmpty() ? null : combineSamples(samples, hostUnixMicros);
  }

  /**
   * Returns the median offset of {@code samples} if a majority is near it, or else their range.
   *
   * <p>This host may share a server's clock, so {@code hostUnixMicros} only confirms a single
   * sample, or chooses between the two medians of an even number.
   */
  static WallClockSample combineSamples(List<WallClockSample> samples, long hostUnixMicros) {
    long timestamp = samples.stream().mapToLong(WallClockSample::timestamp).min().orElseThrow();
    List<Long> serverOffsets =
        samples.stream().map(WallClockSample::offsetMicros).sorted().toList();
    List<Long> allOffsets =
        Stream.concat(serverOffsets.stream(), Stream.of(hostUnixMicros - timestamp))
            .sorted()
            .toList();
    long median = (samples.size() % 2 == 0 ? allOffsets : serverOffsets).get(samples.size() / 2);
    List<Long> votes = samples.size() == 1 ? allOffsets : serverOffsets;
    long agreeingCount =
        votes.stream()
            .filter(offset -> Math.abs(offset - median) <= WallClockIndex.MAX_ERROR_MICROS)
            .count();
    return 2 * agreeingCount > votes.size()
        ? new WallClockSample(timestamp, median)
        : new WallClockSample(timestamp, votes.get(0), Collections.max(votes) - votes.get(0));
  }
}
