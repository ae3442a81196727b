package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkedConvoyTest extends TwoShardFixture {
  @Test
  void addThatHoldsAContendedCounterLeavesTheLongQueueOfAnother() {
    SimTransaction firstGate = startStalledAdd("first gate");
    CompletableFuture<Reply> firstSettlement = beginTransaction(observer).readForUpdate(firstKey);
    simulator.runForMs(100);
    startStalledAdd("second gate");
    cluster.awaitReply(firstGate.rollback());
    simulator.runForMs(100);
    List<CompletableFuture<Reply>> plainAdds =
        Stream.generate(() -> beginTransaction(coordinator).commit(createAdd(firstKey, 1)))
            .limit(40)
            .toList();
    CompletableFuture<Reply> addToBoth = startCommit();
    simulator.runForMs(3000);
    assertThat(addToBoth).isNotDone();

    CompletableFuture<Reply> secondSettlement = beginTransaction(observer).readForUpdate(secondKey);
    simulator.runUntil("the second settlement", 1000, secondSettlement::isDone);
    assertThat(awaitValues(secondSettlement)).containsExactly("1");
    assertThat(firstSettlement).isNotDone();
    assertThat(plainAdds).noneMatch(CompletableFuture::isDone);
  }

  /** Starts an add that holds the first key until the returned transaction ends. */
  private SimTransaction startStalledAdd(String gateName) {
    Key gateKey = cluster.findKey(2, gateName);
    SimTransaction gate = beginTransaction(observer);
    cluster.awaitReply(gate.readForUpdate(gateKey));
    var unused =
        beginTransaction(coordinator)
            .commit(createAdd(firstKey, 1), SimTransaction.createPut(gateKey, ""));
    simulator.runForMs(100);
    return gate;
  }
}
