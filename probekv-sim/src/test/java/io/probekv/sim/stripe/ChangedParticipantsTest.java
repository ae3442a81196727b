package io.probekv.sim.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stale stripe hint gives a commit's first attempt a participant that its second one lacks. */
final class ChangedParticipantsTest extends StripeFixture {
  private final SimNetwork network = cluster.getNetwork();
  private final Key payer = findPayer();

  ChangedParticipantsTest() {
    super(3, 6, NodeSettings.DEFAULT.withStripes(MANUAL));
  }

  @Test
  void recoveryIgnoresAParticipantOfAnEarlierAttempt() {
    sendHint(1);
    List<Envelope> withdrawals = new ArrayList<>();
    Runnable resumeWithdrawals =
        network.withholdMessages(
            withdrawals,
            envelope ->
                envelope.message() instanceof CoordinatorMessage.Voted voted
                    && voted.vote() instanceof Vote.Withdrawn);
    int paymentCount = 0;
    CompletableFuture<Reply> commit;
    // The coordinator chooses between the base key and the stripe at random.
    do {
      commit = startPayment(++paymentCount);
    } while (commit.isDone() && paymentCount < 20);
    assertThat(withdrawals).isNotEmpty();

    // The payer's shard suspects the coordinator, and asks the stripe's shard for its vote.
    Runnable resumeOwnerChecks =
        network.addFilter(
            envelope -> !(envelope.message() instanceof CoordinatorMessage.CheckOwners));
    List<Envelope> reports = new ArrayList<>();
    Runnable resumeReports =
        network.withholdMessages(
            reports, envelope -> envelope.message() instanceof ShardMessage.VoteReport);
    simulator.runUntil("a vote report", 3000, () -> !reports.isEmpty());

    // The report arrives between the second attempt's votes and its decision.
    Runnable resumeDecisions =
        network.withholdMessages(
            new ArrayList<>(), envelope -> envelope.message() instanceof ShardMessage.Decide);
    resumeWithdrawals.run();
    withdrawals.forEach(network::deliverMessage);
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    resumeReports.run();
    reports.forEach(network::deliverMessage);
    simulator.runForMs(50);
    resumeDecisions.run();
    resumeOwnerChecks.run();

    assertThat(readCounter()).isEqualTo(Integer.toString(paymentCount));
    assertThat(readPart(payer)).asString(UTF_8).isEqualTo(Integer.toString(paymentCount));
  }

  private CompletableFuture<Reply> startPayment(int paymentNumber) {
    SimTransaction payment = beginTransaction();
    cluster.awaitReply(payment.readForUpdate(payer));
    CompletableFuture<Reply> commit =
        payment.commit(
            SimTransaction.createPut(payer, Integer.toString(paymentNumber)), createAdd(1));
    simulator.runForMs(50);
    return commit;
  }

  private Key findPayer() {
    int shardId =
        IntStream.rangeClosed(1, 3)
            .filter(id -> id != getShardId(counter) && id != getShardId(counter.getStripe(1)))
            .findFirst()
            .orElseThrow();
    return cluster.findKey(shardId, "payer");
  }
}
