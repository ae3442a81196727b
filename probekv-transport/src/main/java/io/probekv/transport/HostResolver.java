package io.probekv.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Looks up host names, which can block for seconds, outside the event loops. Each name has at most
 * one lookup, on its own thread, so a slow name delays no other.
 *
 * <p>The JVM caches an answer for 30 s, and a library must not change that for its application. But
 * the cache is case-sensitive and DNS is not. So once every cached address of a name has failed,
 * the name is also looked up in another letter case. See journal/decisions/name-resolution.md.
 */
public final class HostResolver {
  /** A blocking lookup. */
  public interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("probekv-resolver", true));

  /** Six letters give 63 spellings, one a second, so each has left the cache before its reuse. */
  private static final int VARIED_LETTER_COUNT = 6;

  private static final int MAX_FAILED_ADDRESSES = 4096;

  public static final HostResolver SYSTEM = new HostResolver(InetAddress::getAllByName);

  private final Lookup lookup;
  private final Map<String, CompletableFuture<List<InetAddress>>> pendingByHost =
      new ConcurrentHashMap<>();
  private final Set<InetAddress> failedAddresses = ConcurrentHashMap.newKeySet();

  public HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /** Makes this JVM cache lookups for one second. It must be called before the first lookup. */
  public static void shortenJvmCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Returns whether {@code host} may get another address. */
  private static boolean isMutableName(String host) {
    return !host.equals("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host);
  }

  /** Returns at least one address. Those whose last connection attempt failed come last. */
  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    return pendingByHost.computeIfAbsent(
        host, unused -> CompletableFuture.supplyAsync(() -> runLookup(host), THREADS));
  }

  void recordAttempt(InetAddress address, boolean hasConnected) {
    if (hasConnected) {
      failedAddresses.remove(address);
      return;
    }
    if (failedAddresses.size() >= MAX_FAILED_ADDRESSES) {
      failedAddresses.clear();
    }
    failedAddresses.add(address);
  }

  private List<InetAddress> runLookup(String host) {
    try {
      List<InetAddress> cached = List.of(lookup.findAddresses(host));
      Set<InetAddress> addresses = new LinkedHashSet<>();
      if (failedAddresses.containsAll(cached)) {
        addresses.addAll(findUncachedAddresses(host));
      }
      addresses.addAll(cached);
      List<InetAddress> failed = addresses.stream().filter(failedAddresses::contains).toList();
      return addresses.stream().sorted(Comparator.comparing(failed::contains)).toList();
    } catch (UnknownHostException e) {
      List<InetAddress> uncached = findUncachedAddresses(host);
      if (uncached.isEmpty()) {
        throw new CompletionException(e);
      }
      return uncached;
    } finally {
      pendingByHost.remove(host);
    }
  }

  private List<InetAddress> findUncachedAddresses(String host) {
    try {
      return isMutableName(host) ? List.of(lookup.findAddresses(varyCase(host))) : List.of();
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** Inverts the case of some letters of {@code host}, and of other ones each second. */
  private static String varyCase(String host) {
    long letterCount =
        Math.min(VARIED_LETTER_COUNT, host.chars().filter(HostResolver::isAsciiLetter).count());
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    long mask = 1 + Math.floorMod(seconds, Math.max(1, (1L << letterCount) - 1));
    char[] characters = host.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (isAsciiLetter(characters[index])) {
        characters[index] = (char) (characters[index] ^ ((mask & 1) * ('a' - 'A')));
        mask >>= 1;
      }
    }
    return new String(characters);
  }

  private static boolean isAsciiLetter(int character) {
    return character < 128 && Character.isLetter(character);
  }
}
