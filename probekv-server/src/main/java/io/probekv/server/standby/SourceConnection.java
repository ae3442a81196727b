package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.control.StandbyControl;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client of the primary, which the workers of one server may share. */
final class SourceConnection {
  /** Exceeds the interval of the workers' reports, and that of a waiting connection's pings. */
  private static final long INPUT_WINDOW_MS = 1000;

  private final StandbyAgent.SourceConnector connector;
  private @Nullable CompletableFuture<ProbeKvClient> client;
  private long standbyId;
  private String addresses = "";

  SourceConnection(StandbyAgent.SourceConnector connector) {
    this.connector = connector;
  }

  static String getSnapshotName(long standbyId) {
    return "standby-" + HexFormat.of().toHexDigits(standbyId);
  }

  /** Connects, unless an earlier call has for the same settings. It may complete on any thread. */
  CompletableFuture<ProbeKvClient> getClient(StandbyControl control) {
    long clusterId = control.plan() == null ? 0 : control.getPlan().sourceClusterId();
    boolean isReusable =
        client != null
            && !client.isCompletedExceptionally()
            && standbyId == control.id()
            && addresses.equals(control.settings().source())
            && (clusterId == 0
                || !client.isDone()
                || client.join().getClusterMap().clusterId() == clusterId);
    if (client == null || !isReusable) {
      close();
      standbyId = control.id();
      addresses = control.settings().source();
      String members = control.progress().memberAddresses();
      client =
          connector.connect(members.isEmpty() ? addresses : addresses + "," + members, clusterId);
    }
    return client.thenApply(connected -> requireCluster(connected, clusterId));
  }

  /** Returns whether any bytes have arrived from the primary lately. */
  boolean hasRecentInput() {
    return client != null
        && client.isDone()
        && !client.isCompletedExceptionally()
        && ShardControl.of(client.join()).getTransport().getInputAgeMs() < INPUT_WINDOW_MS;
  }

  /** Calls the primary of {@code control} at its proposed source, with a client of its own. */
  <T> CompletableFuture<T> callProposedSource(
      StandbyControl control, Function<ProbeKvClient, CompletableFuture<T>> call) {
    long clusterId = control.getPlan().sourceClusterId();
    return connector
        .connect(control.settings().proposedSource(), clusterId)
        .thenCompose(
            connected ->
                CompletableFuture.completedFuture(connected)
                    .thenCompose(unused -> call.apply(requireCluster(connected, clusterId)))
                    .whenComplete((result, error) -> connected.close()));
  }

  void close() {
    if (client != null) {
      var unused = client.thenAccept(ProbeKvClient::close);
      client = null;
    }
  }

  private static ProbeKvClient requireCluster(ProbeKvClient connected, long clusterId) {
    if (clusterId != 0 && connected.getClusterMap().clusterId() != clusterId) {
      throw new IllegalStateException("the source's addresses belong to another cluster");
    }
    return connected;
  }
}
