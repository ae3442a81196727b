package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.scheduling.RespService;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The heap of a command is charged to the memory budget for as long as it is retained. */
class CommandMemoryTest {
  private static final String LARGE_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  private final FakeLoop loop = new FakeLoop();
  private final FakeCoordinator coordinator = new FakeCoordinator(loop);
  private final RespService service =
      new RespService(loop, coordinator, serverId -> false, new Random(1));
  private final FakeConnection connection = new FakeConnection(service, Role.READ_WRITE);

  @Test
  void blockDoesNotCopyAWrittenValueForEachRead() {
    submitCommand(connection, "MULTI");
    submitCommand(connection, "SET k " + LARGE_VALUE);
    submitCommand(connection, "EXISTS" + " k".repeat(100));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long earlierBytes = threads.getCurrentThreadAllocatedBytes();
    submitCommand(connection, "EXEC");
    loop.advanceClock(0);
    coordinator.answerRequests();

    assertThat(threads.getCurrentThreadAllocatedBytes() - earlierBytes).isLessThan(50 << 20);
    assertThat(connection.replies).endsWith("*2\r\n+OK\r\n:100\r\n");
  }

  @Test
  void blockAppliesEachUnmergedWriteOnceForAllReads() {
    submitCommand(connection, "MULTI");
    submitCommand(connection, "ADD k " + Long.MAX_VALUE);
    for (int i = 0; i < 3_000; i++) {
      submitCommand(connection, "ADD k 1");
      submitCommand(connection, "EXISTS k k k k");
    }
    submitCommand(connection, "EXEC");
    loop.advanceClock(0);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long earlierBytes = threads.getCurrentThreadAllocatedBytes();
    coordinator.answerNextRequest(
        new TxnReply.Values(List.of(Decimals.formatLong(-Long.MAX_VALUE)), 1));

    assertThat(threads.getCurrentThreadAllocatedBytes() - earlierBytes).isLessThan(30 << 20);
    coordinator.answerNextRequest(new Reply.Ok());
    assertThat(connection.firstWords).endsWith("*6001");
  }

  @Test
  void resultsOfABlockAreChargedWhileItsCommitWaits() {
    for (String command : List.of("MULTI", "GET large", "SET locked 1", "EXEC")) {
      submitCommand(connection, command);
    }
    loop.advanceClock(0);
    coordinator.answerNextRequest(
        new TxnReply.Values(List.of(new byte[Limits.MAX_VALUE_BYTES]), 1));
    assertThat(loop.getMemory().getUsedBytes()).isEqualTo(Limits.MAX_VALUE_BYTES);
    coordinator.answerRequests();

    assertThat(loop.getMemory().getUsedBytes()).isZero();
  }

  @Test
  void openTransactionDoesNotRetainItsFirstKeys() {
    WeakReference<byte[]> key =
        new WeakReference<>(submitCommand(connection, "TXN.BEGIN READONLY GET key").get(2));
    coordinator.answerRequests();
    loop.advanceClock(1_000);
    System.gc();

    assertThat(service.getTokenTable().getOpenCount()).isEqualTo(1);
    assertThat(key.get()).isNull();
  }

  @Test
  void commitsThatQueueBehindAStepAreChargedAndBounded() {
    submitCommand(connection, "TXN.BEGIN");
    coordinator.answerRequests();
    String token = connection.replies.get(0).lines().toList().get(2);
    submitCommand(connection, "TXN.GET " + token + " a");
    FakeConnection latest = connection;
    for (int i = 0; i < 80; i++) {
      FakeConnection previous = latest;
      latest = new FakeConnection(service, Role.READ_WRITE);
      submitCommand(latest, "TXN.COMMIT " + token + " SET a " + LARGE_VALUE);
      previous.scheduler.close();
    }
    assertThat(latest.firstWords).containsExactly("-OUTCOME_UNKNOWN");
    assertThat(loop.getMemory().getUsedBytes()).isBetween(60L << 20, 70L << 20);
    coordinator.answerRequests();

    assertThat(coordinator.getCommitCount()).isEqualTo(1);
    assertThat(loop.getMemory().getUsedBytes()).isZero();
  }

  /** Returns the arguments of the command {@code text}. */
  private static List<byte[]> submitCommand(FakeConnection target, String text) {
    String[] words = text.split(" ", -1);
    List<byte[]> arguments =
        Arrays.stream(words).skip(1).map(word -> word.getBytes(StandardCharsets.UTF_8)).toList();
    target.interpreter.submitCommand(new RespCommand(words[0], arguments, null, text.length()));
    target.scheduler.advance();
    return arguments;
  }
}
