package io.probekv.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks up host names, which can block for seconds, outside the event loops. Each name has at most
 * one lookup, on its own thread, so a slow name delays no other.
 */
public final class HostResolver {
  /** A blocking lookup. */
  public interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("probekv-resolver", true));

  static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> pendingByHost =
      new ConcurrentHashMap<>();

  public HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<InetAddress> resolveHost(String host) {
    return pendingByHost.computeIfAbsent(
        host, unused -> CompletableFuture.supplyAsync(() -> runLookup(host), THREADS));
  }

  private InetAddress runLookup(String host) {
    try {
      return lookup.findAddress(host);
    } catch (UnknownHostException e) {
      throw new CompletionException(e);
    } finally {
      pendingByHost.remove(host);
    }
  }
}
