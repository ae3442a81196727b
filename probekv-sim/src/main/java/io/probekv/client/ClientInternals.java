package io.probekv.client;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.transport.ClientRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives the simulator two package-private calls that must stay out of the client's public API. */
public final class ClientInternals {
  private ClientInternals() {}

  public static ProbeKvClient createClient(ClientRuntime runtime, ClusterMap map) {
    return new ProbeKvClient(
        List.of(runtime),
        () -> {},
        List.of(map.servers().get(0).address()),
        map,
        ClientOptions.DEFAULT);
  }

  /** Returns the result of {@code call}, or throws what a blocking method would. */
  public static <T> T awaitResult(CompletableFuture<T> call) {
    return BlockingCalls.awaitResult(() -> call);
  }
}
