package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.core.auth.Role;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.scheduling.RespService;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Conflicting plain commands of several connections. In each test, {@code INCR hot} is already
 * running.
 */
class GroupCommitterTest {
  private final FakeLoop loop = new FakeLoop();
  private final FakeCoordinator coordinator = new FakeCoordinator(loop);
  private final RespService service =
      new RespService(loop, coordinator, serverId -> false, loop.getRandom());
  private final Client first = new Client("INCR hot");

  @Test
  void conflictingCommandsShareOneCommitAndGetTheirOwnReplies() {
    List<Client> clients =
        List.of(
            new Client("INCRBY hot 10"),
            new Client("SET hot 0 NX"),
            new Client("DEL hot"),
            new Client("DECR hot"));
    runToCompletion();
    assertThat(first.replies).containsExactly(":1");
    assertThat(clients)
        .flatMap(client -> client.replies)
        .containsExactly(":11", "$-1", ":1", ":-1");
    assertThat(coordinator.getCommitCount()).isEqualTo(2);
  }

  @Test
  void otherKeysAndCommutingAddsDoNotWait() {
    List<Client> clients = List.of(new Client("SET cold 1"), new Client("ADD hot 1"));
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(1 + clients.size());
  }

  @Test
  void overflowOfOneMemberDoesNotFailAnother() {
    Client overflowing = new Client("INCRBY hot " + Long.MAX_VALUE);
    Client valid = new Client("INCR hot");
    runToCompletion();
    assertThat(overflowing.replies).containsExactly("-CONDITION_FAILED");
    assertThat(valid.replies).containsExactly(":2");
  }

  @Test
  void refusalOfOneClientsLabelDoesNotFailAnotherClient() {
    Client limited = new Client("CLIENT SETNAME limited\nINCR hot");
    Client unnamed = new Client("INCR hot");
    coordinator.answerRequests();
    loop.advanceClock(1);

    coordinator.answerNextRequest(Reply.Failure.of(ErrorCode.OVERLOADED, "injected"));
    coordinator.answerRequests();

    assertThat(limited.replies).containsExactly("+OK");
    assertThat(unnamed.replies).containsExactly(":2");
  }

  @Test
  void readOnlyConnectionCannotWriteThroughAGroup() {
    Client reader = new Client(Role.READ_ONLY, "SET hot 100");
    Client writer = new Client("INCR hot");
    runToCompletion();
    assertThat(reader.replies).containsExactly("-ERR");
    assertThat(writer.replies).containsExactly(":2");
  }

  @Test
  void unknownOutcomeReachesEveryCommandAndIsNotRetried() {
    List<Client> clients = startGroupOfBatches("SET a 1\nSET b 1");
    coordinator.answerNextRequest(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "injected"));
    assertThat(coordinator.getPendingRequestCount()).isZero();
    runToCompletion();
    assertThat(clients)
        .flatMap(client -> client.replies)
        .hasSize(4)
        .containsOnly("-OUTCOME_UNKNOWN");
  }

  @Test
  void deadlockedBatchesAreRetriedWholeAndApplyOnce() {
    List<Client> clients = startGroupOfBatches("INCR a\nINCR a");
    int earlierCommitCount = coordinator.getCommitCount();
    coordinator.answerNextRequest(Reply.Failure.of(ErrorCode.DEADLOCK, "injected"));
    runToCompletion();
    assertThat(clients)
        .map(client -> client.replies)
        .containsExactlyInAnyOrder(List.of(":3", ":4"), List.of(":5", ":6"));
    assertThat(coordinator.getCommitCount()).isEqualTo(earlierCommitCount + 1);
  }

  @Test
  void batchesThatConflictWithDifferentGroupsShareOneSuccessor() {
    List<Client> clients = new ArrayList<>();
    for (String key : List.of("a", "b", "a", "b")) {
      clients.add(new Client(("INCR " + key + "\n").repeat(2)));
    }
    runToCompletion();
    assertThat(clients)
        .map(client -> client.replies.get(1))
        .containsExactly(":2", ":2", ":4", ":4");
    assertThat(coordinator.getCommitCount()).isEqualTo(4);
  }

  @Test
  void closedConnectionsNeitherWriteNorBlockTheSuccessor() {
    new Client("INCR hot").close();
    Client survivor = new Client("INCR hot");
    first.close();
    runToCompletion();
    assertThat(survivor.replies).containsExactly(":1");
  }

  @Test
  void connectionThatClosesInARunningGroupLosesOnlyItsOwnWrite() {
    Client closing = new Client("INCRBY hot 100");
    Client survivor = new Client("INCR hot");
    coordinator.answerRequests();
    loop.advanceClock(1);
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(1);
    closing.close();
    runToCompletion();
    assertThat(survivor.replies).containsExactly(":2");
  }

  @Test
  void successorOfABlockedGroupStartsAfterTheTimeout() {
    Client second = new Client("INCR hot");
    loop.advanceClock(49);
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(1);
    loop.advanceClock(1);
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(2);
    assertThat(second.replies).isEmpty();
  }

  @Test
  void fullGroupStartsAtOnce() {
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 1025; i++) {
      clients.add(new Client("SET hot 1"));
    }
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(2);
    runToCompletion();
    assertThat(clients).allMatch(client -> client.replies.equals(List.of("+OK")));
  }

  /** Returns two clients whose {@code pipeline} is in one group, with its first request pending. */
  private List<Client> startGroupOfBatches(String pipeline) {
    List<Client> clients =
        List.of(new Client(pipeline), new Client(pipeline), new Client(pipeline));
    coordinator.answerRequests();
    loop.advanceClock(1);
    assertThat(coordinator.getPendingRequestCount()).isEqualTo(1);
    return clients.subList(1, 3);
  }

  private void runToCompletion() {
    for (int i = 0; i < 10; i++) {
      coordinator.answerRequests();
      loop.advanceClock(1);
    }
    assertThat(service.getAutocommitContext().getGroupCommitter().isIdle()).isTrue();
  }

  /** A connection that sends one command or one batch, and keeps the first word of each reply. */
  private final class Client {
    final List<String> replies;
    private final FakeConnection connection;

    Client(String pipeline) {
      this(Role.READ_WRITE, pipeline);
    }

    Client(Role role, String pipeline) {
      connection = new FakeConnection(service, role);
      replies = connection.firstWords;
      new RespParser()
          .parseInput(
              Unpooled.copiedBuffer(pipeline + "\n", StandardCharsets.US_ASCII),
              () -> true,
              connection.interpreter::submitCommand);
      connection.scheduler.advance();
    }

    void close() {
      connection.scheduler.close();
    }
  }
}
