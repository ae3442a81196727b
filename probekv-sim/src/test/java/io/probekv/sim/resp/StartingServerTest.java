package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.resp.StartGate;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No plain command stays pending through the long turn in which a loop opens its replicas. */
class StartingServerTest {
  private final SimRespCluster resp = new SimRespCluster(1);

  @Test
  void plainCommandsFailAtOnceBeforeTheStart() {
    resp.startingServerIds.add(1);
    SimRespCluster.Client client = resp.connect(1, 0);

    List<CompletableFuture<String>> replies =
        client.sendPipeline("INCR a", "INCR b", "GET c", "SCAN 0");
    resp.simulator.runForMs(50);

    assertThat(replies).allMatch(reply -> reply.getNow("").startsWith("-UNAVAILABLE"));
    resp.startingServerIds.clear();
    assertThat(client.runCommand("INCR a")).isEqualTo(":1");
  }

  @Test
  void inputThatArrivesDuringTheStartIsReadBeforeTheGateOpens() {
    SimProcess process = resp.cluster.getServer(1).getProcess();
    SimLoop loop = process.getLoop(0);
    StartGate gate = new StartGate();
    loop.submitTask(() -> gate.scheduleOpening(loop));
    resp.simulator.runForMs(1);
    process.pause();
    resp.simulator.runForMs(3000);
    CompletableFuture<Boolean> wasOpen = new CompletableFuture<>();
    loop.submitTask(() -> wasOpen.complete(gate.isOpen()));

    process.resume();
    resp.simulator.runForMs(20);

    assertThat(wasOpen).isCompletedWithValue(false);
    assertThat(gate.isOpen()).isTrue();
  }
}
