package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.Handshake;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.Connection;
import io.probekv.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client's loop without sockets or time, whose one server answers only pings. */
class ScriptedConnectionTest {
  private final ScriptedRuntime runtime = new ScriptedRuntime();
  private final ClientLoop loop =
      new ClientLoop(
          runtime,
          Conversions.toConnectionOptions(
              ClientOptions.DEFAULT.withFailoverTimeout(Duration.ofSeconds(30))),
          List.of("localhost:1"),
          new RoutingTable(
              new ClusterMap(
                  1,
                  1,
                  List.of(new ServerInfo(1, "a", "localhost:1")),
                  List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(1), 1)),
                  List.of(1))));
  private final Connection connection = loop.selectConnection(0);

  @Test
  void pingsPrecedeAConnectionTimeoutThatIsShorterThanTheFailoverTimeout() {
    var read = AsyncTransaction.beginExplicit(loop, TransactionOptions.DEFAULT).get("k");
    for (long elapsedMs = 0; elapsedMs < 20_000; elapsedMs += Connection.TICK_MS) {
      runtime.runTasks();
      connection.tick();
    }

    assertThat(read).isNotDone();
  }

  @Test
  void noReadFollowsAThrottledFirstRead() {
    runtime.runTasks();
    connection.getStartThrottle().recordFirstReply(Reply.Failure.ofStartRefusal("", 0, 20), 0);

    for (int i = 0; i < 100; i++) {
      AsyncTransaction transaction =
          AsyncTransaction.beginExplicit(loop, TransactionOptions.DEFAULT);
      assertThat(List.of(transaction.get("payer"), transaction.get("payee")))
          .noneMatch(read -> read.isDone());
    }

    long startCount = runtime.reads.stream().filter(read -> read.begin() != null).count();
    assertThat(startCount).isBetween(1L, 99L);
    assertThat(runtime.reads).hasSize(2 * (int) startCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 5, false", "2, 6, false", "2, 5, true", "3, 6, true"})
  void openConnectionGetsNoRequestUnlessItsServerHasEnteredTheKnownEpoch(
      int serverNumber, long serverBits, boolean isUsed) {
    runtime.runTasks();
    runtime.epochId = ClusterEpoch.createId(serverNumber, serverBits);
    loop.getRoutingTable().getKnownEpoch().observeEpoch(ClusterEpoch.createId(2, 5));

    var unused = AsyncTransaction.beginExplicit(loop, TransactionOptions.DEFAULT).get("k");
    runtime.runTasks();

    assertThat(runtime.reads).hasSize(isUsed ? 1 : 0);
    assertThat(connection.getCloseCause() == null).isEqualTo(isUsed);
  }

  private static final class ScriptedRuntime implements ClientRuntime, Transport {
    long epochId;
    final List<TxnRequest.Read> reads = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private Transport.Listener listener;

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    @Override
    public boolean isOnLoop() {
      return true;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
      tasks.add(task);
    }

    @Override
    public Runnable startTimer(long delayMicros, Runnable task) {
      throw new UnsupportedOperationException("the transactions have no timeout");
    }

    @Override
    public void reportError(Throwable error) {
      throw new AssertionError(error);
    }

    @Override
    public long getMonotonicMicros() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public Transport createTransport(
        String address, Handshake.Client handshake, Transport.Listener newListener) {
      listener = newListener;
      return this;
    }

    @Override
    public void connect() {
      tasks.add(listener::onConnected);
    }

    @Override
    public void writeRequest(long requestId, Request request) {
      if (request instanceof TxnRequest.Read read) {
        reads.add(read);
      } else {
        tasks.add(listener::onInput);
        tasks.add(() -> listener.onReply(requestId, new TxnReply.Pong(1, 0, null, epochId)));
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
