package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls of one transaction that are in progress at the same time. */
final class PendingCallsTest extends TwoShardFixture {
  @Test
  void resentConfirmationDoesNotReportLostLocks() {
    SimTransaction reader = beginTransaction(coordinator);
    awaitValues(reader.readKeys(firstKey));
    holdMessages(message -> message instanceof ShardMessage.ConfirmLocks);
    CompletableFuture<Reply> commit = reader.commit();
    simulator.runUntil("a resend", 3_000, () -> heldMessages.size() == 2);

    heldMessages.forEach(network::deliverMessage);

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyPendingReadsRunAFewAtATimeAndAllGetAReply(boolean rollsBack) {
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(firstKey));
    List<Envelope> calls =
        network.recordMessages(
            envelope ->
                envelope.message() instanceof ShardMessage.Acquire
                    && envelope.to() == getLeader(1).getId());
    SimTransaction reader = beginTransaction(coordinator);
    List<CompletableFuture<Reply>> reads =
        Stream.generate(() -> reader.readKeys(firstKey)).limit(2_000).toList();
    simulator.runForMs(200);
    assertThat(calls.size()).isBetween(1, 256);

    cluster.awaitReply((rollsBack ? reader : holder).rollback());

    assertThat(reads).map(this::awaitErrorCode).containsOnly(rollsBack ? ErrorCode.ERR : null);
  }
}
