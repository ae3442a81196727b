package io.probekv.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the process's file descriptors, so that no number of client connections takes those of
 * files, peers, operators or the HTTP port. Thread-safe.
 *
 * <p>A connection to the main port may be a peer's or an operator's. So beyond the clients' limit
 * it gets a <em>reserved</em> slot, which runs no transactions. The oldest reserved connection is
 * closed to make room for a new one, so leaked connections cannot keep those slots either.
 */
public final class ConnectionBudget {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionBudget.class);
  private static final int MAX_CLIENTS_PER_PORT = 20_000;
  static final int MIN_CLIENTS_PER_PORT = 8;
  private static final int MAX_RESERVED_SLOTS = 1024;
  private static final long MIN_SPARE_DESCRIPTORS = 128;
  private static final long RECOMMENDED_DESCRIPTORS = 65_536;
  private static final long COUNT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final AttributeKey<Set<Channel>> POOL = AttributeKey.valueOf("connectionPool");

  /** Has no value unless the connection is in a reserved slot of the main port. */
  private static final AttributeKey<String> REFUSAL = AttributeKey.valueOf("transactionRefusal");

  private final long descriptorLimit;
  private final LongSupplier openDescriptorCounter;
  private final int reservedSlotCount;
  private final Set<Channel> mainClients = createPool();
  private final Set<Channel> respClients = createPool();
  private final Set<Channel> mainReserved = createPool();
  private final Set<Channel> httpConnections = createPool();
  private long nextCountNanos = System.nanoTime();

  /** The descriptors of files and peers at the last count. */
  private long otherCount;

  ConnectionBudget(long descriptorLimit, LongSupplier openDescriptorCounter) {
    this.descriptorLimit = descriptorLimit;
    this.openDescriptorCounter = openDescriptorCounter;
    reservedSlotCount = (int) Math.max(1, Math.min(MAX_RESERVED_SLOTS, descriptorLimit / 32));
  }

  public static ConnectionBudget createForProcess() {
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)
        || system.getMaxFileDescriptorCount() <= 0) {
      return new ConnectionBudget(Integer.MAX_VALUE, () -> 0);
    }
    ConnectionBudget budget =
        new ConnectionBudget(
            system.getMaxFileDescriptorCount(), system::getOpenFileDescriptorCount);
    if (budget.descriptorLimit < RECOMMENDED_DESCRIPTORS) {
      LOG.warn(
          "The limit of {} file descriptors allows at most {} client connections; raise RLIMIT_NOFILE to {}",
          budget.descriptorLimit,
          budget.computeClientLimit(),
          RECOMMENDED_DESCRIPTORS);
    }
    return budget;
  }

  /** Stops counting {@code channel}, which has turned out to be a peer's. */
  static void exemptPeer(Channel channel) {
    Set<Channel> pool = channel.attr(POOL).get();
    if (pool != null) {
      pool.remove(channel);
    }
  }

  /** Returns why {@code channel} may run no transactions, or the empty string. */
  static String getTransactionRefusal(Channel channel) {
    return Objects.requireNonNullElse(channel.attr(REFUSAL).get(), "");
  }

  /** Admits every connection, if necessary into a reserved slot. */
  public synchronized boolean admitToMainPort(Channel channel) {
    if (hasRoom(mainClients)) {
      addConnection(mainClients, channel);
    } else {
      channel.attr(REFUSAL).set(describeLimit());
      replaceOldest(mainReserved, channel);
    }
    return true;
  }

  /** Closes {@code channel} and returns false if the clients are at their limit. */
  public synchronized boolean admitToRespPort(Channel channel) {
    if (!hasRoom(respClients)) {
      ChannelErrors.closeWithWarning(channel, describeLimit());
      return false;
    }
    addConnection(respClients, channel);
    return true;
  }

  /** Admits every connection. Each serves one request, so the oldest is probably idle. */
  public synchronized boolean admitToHttpPort(Channel channel) {
    replaceOldest(httpConnections, channel);
    return true;
  }

  private boolean hasRoom(Set<Channel> pool) {
    int clientCount = mainClients.size() + respClients.size();
    // Counting reads a directory with one entry per descriptor.
    if (System.nanoTime() - nextCountNanos >= 0 && clientCount >= descriptorLimit / 16) {
      nextCountNanos = System.nanoTime() + COUNT_INTERVAL_NANOS;
      otherCount =
          openDescriptorCounter.getAsLong()
              - clientCount
              - mainReserved.size()
              - httpConnections.size();
    }
    long clientLimit = computeClientLimit();
    // A leak on one port leaves an eighth for the other.
    return pool.size() < MIN_CLIENTS_PER_PORT
        || (clientCount < clientLimit
            && pool.size() < Math.min(MAX_CLIENTS_PER_PORT, clientLimit * 7 / 8));
  }

  /** Files and peers may double their descriptors, and always have a quarter of the limit. */
  private long computeClientLimit() {
    long otherLimit = Math.max(descriptorLimit / 4, 2 * otherCount + MIN_SPARE_DESCRIPTORS);
    return Math.max(0, descriptorLimit - otherLimit - 2L * reservedSlotCount);
  }

  private String describeLimit() {
    return "the server has no room for more client connections: it has "
        + mainClients.size()
        + " on the main port and "
        + respClients.size()
        + " on the RESP port, with a limit of "
        + descriptorLimit
        + " file descriptors";
  }

  private void replaceOldest(Set<Channel> pool, Channel channel) {
    Channel oldest = null;
    synchronized (pool) {
      if (pool.size() >= reservedSlotCount) {
        oldest = pool.iterator().next();
        pool.remove(oldest);
      }
    }
    if (oldest != null) {
      ChannelErrors.closeWithWarning(oldest, "a newer connection needs its reserved slot");
    }
    addConnection(pool, channel);
  }

  private static void addConnection(Set<Channel> pool, Channel channel) {
    pool.add(channel);
    channel.attr(POOL).set(pool);
    channel.closeFuture().addListener(closed -> pool.remove(channel));
  }

  private static Set<Channel> createPool() {
    return Collections.synchronizedSet(new LinkedHashSet<>());
  }
}
