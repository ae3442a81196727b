package io.probekv.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.server.net.RelayRouter;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** 60 servers in three zones, of which each sends 100 decisions a second to every hot server. */
class RelayRouterTest {
  private static final int SERVER_COUNT = 60;

  private final Simulator simulator = new Simulator(1);
  private final Map<Integer, SimProcess> processes = new TreeMap<>();
  private final Map<Integer, Set<Integer>> lastHopsByHotServer = new TreeMap<>();
  private final Set<TxnId> undelivered = new HashSet<>();
  private long nextSequence;

  RelayRouterTest() {
    SimNetwork network = new SimNetwork(simulator);
    for (int id = 1; id <= SERVER_COUNT; id++) {
      processes.put(id, network.startProcess(id, 1));
      startRouter(processes.get(id).getLoop(0));
    }
  }

  @Test
  void hotServersReceiveEverythingThroughFewDisjointRelays() {
    lastHopsByHotServer.put(1, new TreeSet<>());
    lastHopsByHotServer.put(2, new TreeSet<>());
    simulator.runForMs(5000);
    observeTraffic();
    assertThat(lastHopsByHotServer.get(1))
        .hasSizeBetween(3, 9)
        .doesNotContainAnyElementsOf(lastHopsByHotServer.get(2));
    assertEverythingIsDelivered();
  }

  @Test
  void crashedRelayIsReplacedWithinHalfASecond() {
    lastHopsByHotServer.put(1, new TreeSet<>());
    simulator.runForMs(3000);
    observeTraffic();
    int relayId = lastHopsByHotServer.get(1).iterator().next();
    processes.get(relayId).crash();
    simulator.runForMs(500);
    undelivered.clear();
    observeTraffic();
    assertThat(lastHopsByHotServer.get(1)).hasSizeBetween(3, 9).doesNotContain(relayId);
    assertEverythingIsDelivered();
  }

  private void startRouter(SimLoop loop) {
    RelayRouter router =
        new RelayRouter(
            loop,
            id -> "zone" + id % 3,
            loop::send,
            (senderId, message) -> {
              TxnId txnId = ((ShardMessage.Decide) message).txnId();
              assertThat(senderId).isEqualTo(txnId.serverId());
              undelivered.remove(txnId);
            });
    loop.setMessageHandler(
        (senderId, message) -> {
          boolean isLease =
              message instanceof RelayedMessage relayed && relayed.payload().length == 0;
          if (!isLease && lastHopsByHotServer.containsKey(loop.getServerId())) {
            lastHopsByHotServer.get(loop.getServerId()).add(senderId);
          }
          router.receiveMessage(senderId, message);
        });
    loop.submitTask(() -> sendDecisions(loop, router));
  }

  private void sendDecisions(SimLoop loop, RelayRouter router) {
    loop.schedule(10, () -> sendDecisions(loop, router));
    for (int hotServerId : lastHopsByHotServer.keySet()) {
      if (hotServerId != loop.getServerId()) {
        TxnId txnId = new TxnId(loop.getServerId(), 0, 1, nextSequence++);
        undelivered.add(txnId);
        router.sendMessage(hotServerId, new ShardMessage.Decide(1, txnId, 1));
      }
    }
  }

  private void observeTraffic() {
    lastHopsByHotServer.values().forEach(Set::clear);
    simulator.runForMs(3000);
  }

  private void assertEverythingIsDelivered() {
    lastHopsByHotServer.clear();
    simulator.runForMs(100);
    assertThat(undelivered).isEmpty();
  }
}
