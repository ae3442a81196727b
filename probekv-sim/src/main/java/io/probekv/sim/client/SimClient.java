package io.probekv.sim.client;

import static java.util.Objects.requireNonNull;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ClientInternals;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.sim.SimLoop;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The production client's routing, failure detection and retries, on a simulated loop. */
public final class SimClient {
  /** The network side of one connection. */
  public interface Link {
    void sendRequest(long requestId, Request request);

    void close();

    /** {@code onInput} is for the bytes of a reply that has not arrived whole. */
    default void setInputListener(Runnable onInput) {}
  }

  /** Opens a {@link Link}. The callbacks must run on the client's loop. */
  public interface LinkFactory {
    Link openLink(String address, ReplySink replies, Runnable onReset);
  }

  private final ProbeKvClient client;

  public SimClient(SimLoop simLoop, ClusterMap map, LinkFactory links) {
    client = ClientInternals.createClient(new SimRuntime(simLoop, links), map);
  }

  /** Returns the client. Only its asynchronous methods work in the simulator. */
  public ProbeKvClient getClient() {
    return client;
  }

  public <T> CompletableFuture<T> runTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return client.runTransactionAsync(options, function);
  }

  public AsyncTransaction beginTransaction(TransactionOptions options) {
    return client.beginAsyncTransaction(options);
  }

  public CompletableFuture<List<byte[]>> readCommitted(List<Key> keys) {
    return client.getAllAsync(keys);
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
    public Runnable startTimer(long delayMicros, Runnable task) {
      AtomicReference<Runnable> pending = new AtomicReference<>(task);
      schedule(delayMicros, () -> requireNonNull(pending.get()).run());
      return () -> pending.set(() -> {});
    }

    @Override
    public void reportError(Throwable error) {
      throw ClientThreads.throwUnchecked(error);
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
      link.setInputListener(listener::onInput);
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
        public boolean isWritable() {
          return true;
        }

        @Override
        public void close() {
          link.close();
        }
      };
    }
  }
}
