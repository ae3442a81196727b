package io.probekv.junit;

import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;

/** A standalone server on loopback, without TLS, that {@link ProbeKvExtension} has started. */
public final class TestStore {
  private final LocalCluster cluster;
  private final ProbeKvClient client;

  TestStore(LocalCluster cluster) {
    this.cluster = cluster;
    client = ProbeKvClient.connect(cluster.getConnectString());
  }

  /** Returns a connected client, which the extension closes. */
  public ProbeKvClient getClient() {
    return client;
  }

  /** Returns the {@code HOST:PORT} for {@link ProbeKvClient#connect(String)} and for commands. */
  public String getAddress() {
    return cluster.getConnectString();
  }

  /** Returns the {@code HOST:PORT} for Redis clients. */
  public String getRespAddress() {
    return cluster.getServer(1).respAddress();
  }

  LocalCluster getCluster() {
    return cluster;
  }
}
