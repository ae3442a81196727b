package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecoveryTrafficTest extends TwoShardFixture {
  @Test
  void silentParticipantGetsFewQueriesHoweverManyTransactionsAreInDoubt() {
    commitWrite(coordinator, createAdd(firstKey, 0));
    Runnable releaseDecisions =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      commits.add(startCommit());
    }
    simulator.runForMs(10_000);
    assertThat(commits).allMatch(commit -> OK.equals(commit.getNow(null)));
    // Two shards search three replicas each, about once a second.
    assertThat(
            heldMessages.stream()
                .filter(envelope -> envelope.message() instanceof ShardMessage.QueryVote)
                .count())
        .isBetween(6L, 100L);

    releaseDecisions.run();
    simulator.runUntil(
        "every outcome",
        2000,
        () -> getStats(1).preparedCount() + getStats(2).preparedCount() == 0);
    assertThat(readBothKeys()).containsExactly("500", "500");
  }
}
