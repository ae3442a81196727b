package io.probekv.client;

import io.probekv.core.txn.ReplySink;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.sim.SimLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The production client's routing, failure detection and retries, on a simulated loop. */
public final class SimClient {
  /** The network side of one connection. */
  public interface Link {
    void sendRequest(long requestId, Request request);

    void close();
  }

  /** Opens a {@link Link}. The callbacks must run on the client's loop. */
  public interface LinkFactory {
    Link openLink(String address, ReplySink replies, Runnable onReset);
  }

  private final ClientLoop loop;

  public SimClient(SimLoop simLoop, ClusterMap map, LinkFactory links) {
    loop =
        new ClientLoop(
            new SimRuntime(simLoop, links),
            ClientOptions.DEFAULT,
            List.of(map.servers().get(0).address()),
            new RoutingTable(map));
    loop.start();
  }

  public <T> CompletableFuture<T> runTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return new AsyncRunner<>(loop, options, function).start();
  }

  public AsyncTransaction beginTransaction(TransactionOptions options) {
    return new AsyncTransaction(
        loop, options.toAttemptOptions(0, /* readsUncommitted= */ false), options.idempotent());
  }

  public CompletableFuture<List<byte[]>> readCommitted(List<Key> keys) {
    return runTransaction(
        TransactionOptions.READ_ONLY, transaction -> transaction.getCommitted(keys));
  }

  private record SimRuntime(SimLoop loop, LinkFactory links) implements ClientRuntime {
    @Override
    public boolean isOnLoop() {
      return true;
    }

    @Override
    public void execute(Runnable task) {
      loop.submitTask(task);
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
      loop.scheduleMicros(delayMicros, task);
    }

    @Override
    public long getMonotonicMicros() {
      return loop.getMonotonicMicros();
    }

    @Override
    public RandomGenerator getRandom() {
      return loop.getRandom();
    }

    @Override
    public Transport createTransport(
        String address, Handshake.Client handshake, Transport.Listener listener) {
      Link link =
          links.openLink(
              address,
              (requestId, reply) -> {
                listener.onReply(requestId, reply);
                listener.onInput();
              },
              () -> listener.onClosed("connection reset"));
      return new Transport() {
        @Override
        public void connect() {
          loop.submitTask(listener::onConnected);
        }

        @Override
        public void writeRequest(long requestId, Request request) {
          link.sendRequest(requestId, request);
        }

        @Override
        public void close() {
          link.close();
        }
      };
    }
  }
}
