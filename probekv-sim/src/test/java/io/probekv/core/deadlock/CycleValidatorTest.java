package io.probekv.core.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.WaitEdge;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CycleValidatorTest {
  private static final int VICTIM_AGE = 100;
  private static final int STALLED_COUNT = 3;

  /** On 50 ms links, a check and its leader's confirmation take just over two round trips. */
  private static final int CHECK_DURATION_MS = 210;

  @Test
  void liveValidationsDoNotEvictEachOtherBehindStalledOnes() {
    Simulator simulator = new Simulator(1);
    SimLoop loop = SimLoop.startIsolatedLoop(simulator, 1);
    List<WaitEdge> victimEdges = new ArrayList<>();
    CycleValidator validator = new CycleValidator(loop, (edge, cycle) -> victimEdges.add(edge));
    loop.setMessageHandler(
        (from, message) -> {
          if (message instanceof DetectorMessage.CheckEdges check) {
            var result =
                new DetectorMessage.CheckResult(
                    check.checkId(),
                    true,
                    check.edges().stream().map(CycleValidatorTest::createMember).toList(),
                    0);
            loop.schedule(CHECK_DURATION_MS, () -> validator.handleResult(result));
          } else if (message instanceof DetectorMessage.CheckWaits check
              && check.checkId().validationId() > STALLED_COUNT) {
            validator.handleResult(new DetectorMessage.CheckResult(check.checkId(), true));
          }
        });

    for (int age = 1; age <= STALLED_COUNT + 3; age++) {
      List<WaitEdge> cycle = List.of(createEdge(VICTIM_AGE, age), createEdge(age, VICTIM_AGE));
      loop.submitTask(() -> validator.startValidation(cycle));
      simulator.runForMs(CHECK_DURATION_MS - 5);
    }

    assertThat(victimEdges).contains(createEdge(VICTIM_AGE, STALLED_COUNT + 1));
  }

  private static WaitEdge createEdge(int waiterAge, int holderAge) {
    return new WaitEdge(
        WaitEdge.Kind.HARD,
        new TxnId(1, 0, 1, waiterAge),
        waiterAge,
        1,
        new TxnId(1, 0, 1, holderAge),
        1,
        1,
        1,
        waiterAge,
        holderAge);
  }

  private static DeadlockCycle.Member createMember(WaitEdge edge) {
    return new DeadlockCycle.Member(
        edge.waiter(), "", Key.of("key"), LockMode.EXCLUSIVE, LockMode.EXCLUSIVE, 1);
  }
}
