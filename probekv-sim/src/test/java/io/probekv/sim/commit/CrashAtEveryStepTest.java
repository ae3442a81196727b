package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.SimProcess;
import io.probekv.sim.cluster.SimServer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts power at each message of a two-shard commit, and of its recovery after the coordinator's
 * death.
 */
final class CrashAtEveryStepTest extends TwoShardFixture {
  /** A phase takes about 22 messages, replication of the outcome included. */
  private static final int STEP_COUNT = 28;

  enum Phase {
    COMMIT,
    RECOVERY_TO_COMMIT,
    RECOVERY_TO_ABORT
  }

  enum Victim {
    SENDER,
    RECEIVER,
    ALL_SERVERS
  }

  private int messageCount;

  static Stream<Arguments> listCrashPoints() {
    return Arrays.stream(Phase.values())
        .flatMap(
            phase ->
                Arrays.stream(Victim.values())
                    .flatMap(
                        victim ->
                            IntStream.rangeClosed(1, STEP_COUNT)
                                .mapToObj(step -> Arguments.of(phase, victim, step))));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void commitIsAtomicAndMatchesItsReply(Phase phase, Victim victim, int step) {
    if (phase != Phase.COMMIT) {
      crashCoordinatorAtFirstVote();
    }
    if (phase == Phase.RECOVERY_TO_ABORT) {
      holdMessages(
          message -> message instanceof ShardMessage.Prepare prepare && prepare.shardId() == 1);
    }
    crashAtMessage(
        phase == Phase.COMMIT ? ShardMessage.Prepare.class : ShardMessage.QueryVote.class,
        step,
        victim);
    CompletableFuture<Reply> commit = startCommit();
    simulator.runUntil("message " + step, 5000, () -> messageCount >= step);
    simulator.runForMs(1500);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();

    ErrorCode code = awaitErrorCode(commit);
    List<String> values = readBothKeys();
    boolean committed =
        code == ErrorCode.OUTCOME_UNKNOWN
            ? phase == Phase.RECOVERY_TO_COMMIT || (phase == Phase.COMMIT && values.get(0) != null)
            : code == null;
    assertThat(values).isEqualTo(Collections.nCopies(2, committed ? "1" : null));
  }

  private void crashCoordinatorAtFirstVote() {
    SimProcess process = coordinator.getProcess();
    network.addFilter(
        envelope -> {
          if (envelope.message() instanceof CoordinatorMessage.Voted && process.isRunning()) {
            coordinator.cutPower();
          }
          return true;
        });
  }

  private void crashAtMessage(Class<?> firstMessageType, int step, Victim victim) {
    network.addFilter(
        envelope -> {
          if ((messageCount > 0 || firstMessageType.isInstance(envelope.message()))
              && ++messageCount == step) {
            int victimId = victim == Victim.SENDER ? envelope.from() : envelope.to();
            cluster.getServers().stream()
                .filter(server -> victim == Victim.ALL_SERVERS || server.getId() == victimId)
                .forEach(SimServer::cutPower);
          }
          return true;
        });
  }
}
