package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.client.SimStandby;
import io.probekv.sim.cluster.SimCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A standby of six servers and two shards, 50 ms from a primary of three and five. */
abstract class StandbyFixture {
  static final Key COUNTER = Key.of("counter");
  static final long RESTORE_OWNER_ID = 9;

  final SimCluster primary =
      SimCluster.startCluster(1, new SimCluster.Settings(3, 5).withStaticPlacement());
  final Simulator simulator = primary.getSimulator();
  final SimCluster standby =
      new SimCluster(simulator, new SimCluster.Settings(6, 2).withStaticPlacement());
  final SimStandby link = new SimStandby(primary, standby);
  final SimClusterClients clients = new SimClusterClients(primary);
  final ProbeKvClient primaryClient = clients.createClient(primary.getMap());
  final ProbeKvClient standbyClient = new SimClusterClients(standby).createClient(standby.getMap());
  final StandbyAdmin admin = new StandbyAdmin(standbyClient, status -> {});

  @BeforeEach
  void awaitStandbyCluster() {
    standby.waitUntilHealthy();
  }

  void startStandby() {
    clients.awaitResult(admin.start("primary:7400", simulator.getRandom().nextLong() | 1));
    assertThat(clients.awaitResult(admin.awaitCatchUp()).state())
        .isEqualTo(StandbyStatus.State.FOLLOWING);
  }

  void setPrimaryMode(WriteMode.Kind kind) {
    ShardRequest request = new ShardRequest.SetWriteMode(WriteMode.of(kind, RESTORE_OWNER_ID), 0);
    clients.awaitResult(ShardControl.of(primaryClient).sendToAll(request, Duration.ofSeconds(10)));
  }

  StandbyStatus fetchStatus() {
    return clients.awaitResult(admin.fetchStatus());
  }

  void commitWrite(ProbeKvClient client, Write write) {
    clients.awaitResult(client.writeAsync(List.of(write)));
  }

  @Nullable String readText(ProbeKvClient client, Key key) {
    byte[] value = clients.awaitResult(client.getAllAsync(List.of(key))).get(0);
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }
}
