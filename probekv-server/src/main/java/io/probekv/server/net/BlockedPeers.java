package io.probekv.server.net;

import io.probekv.protocol.Printable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers to which messages are dropped, for partition tests. They are read from a local file,
 * so no request can cause a partition, and message loss is a fault that the protocols tolerate.
 */
public final class BlockedPeers {
  private static final Logger LOG = LoggerFactory.getLogger(BlockedPeers.class);
  private static final long POLL_INTERVAL_MS = 100;
  private volatile IntOpenHashSet serverIds = new IntOpenHashSet();

  /**
   * Reads {@code file}, which has one server id per line, now and periodically. A missing file
   * blocks nothing.
   */
  public void watchFile(Path file, ScheduledExecutorService executor) {
    readFile(file);
    var unused =
        executor.scheduleWithFixedDelay(
            () -> readFile(file), POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  boolean isBlocked(int serverId) {
    return serverIds.contains(serverId);
  }

  private void readFile(Path file) {
    IntOpenHashSet newIds = new IntOpenHashSet();
    try {
      if (Files.exists(file)) {
        Files.readAllLines(file).stream()
            .filter(line -> !line.isBlank())
            .forEach(line -> newIds.add(Integer.parseInt(line.strip())));
      }
    } catch (IOException | NumberFormatException e) {
      LOG.warn(
          "Ignoring {}, which must contain one server id per line: {}",
          file,
          Printable.escapeText(e.toString()));
      return;
    }
    if (!newIds.equals(serverIds)) {
      LOG.info("Dropping messages to servers {}", newIds);
      serverIds = newIds;
    }
  }
}
