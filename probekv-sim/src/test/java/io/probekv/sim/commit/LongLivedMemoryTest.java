package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.stripe.StripeHints;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.sim.SimLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** State that no request of its server accounts for is charged, or bounded by the budget. */
final class LongLivedMemoryTest extends TwoShardFixture {
  @Test
  void preparesInDoubtAreChargedOnFollowers() {
    MemoryBudget memory = listFollowers(1).get(0).getProcess().getLoop(0).getMemory();
    Runnable resume =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    for (int i = 0; i < 20; i++) {
      var unused =
          beginTransaction(coordinator)
              .commit(
                  new Write.Put(cluster.findKey(1, "value" + i + "-"), new byte[1_000_000], 0),
                  createAdd(secondKey, 1));
      simulator.runForMs(100);
    }
    simulator.runForMs(15_000);
    assertThat(memory.getUsedBytes()).isGreaterThan(20_000_000);

    resume.run();
    simulator.runForMs(15_000);
    assertThat(memory.getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void stripeHintsStayWithinAShareOfTheBudget() {
    SimLoop loop = observer.getProcess().getLoop(0);
    StripeHints hints =
        new StripeHints(
            loop,
            observer.getNode(0).getRouter(),
            loop.getMemory().getLimitBytes(),
            shardId -> true);
    List<Key> keys =
        IntStream.range(0, 65_000).mapToObj(i -> Key.of("%0256d".formatted(i))).toList();
    for (Key key : keys) {
      hints.handleHint(
          new StripeMessage.StripeHint(0, key, 2, StripeMessage.StripeHint.Cause.NOTICE));
    }

    long hintCount = keys.stream().filter(hints::hasHint).count();
    assertThat(hintCount * 384).isBetween(1L, loop.getMemory().getLimitBytes() / 8);
  }
}
