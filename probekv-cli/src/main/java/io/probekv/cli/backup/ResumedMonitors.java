package io.probekv.cli.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of a cluster's interrupted loads. They read the change feed while {@code --resume}
 * verifies and sorts the backup, which can take longer than the feed keeps unread commits. Until
 * then it is unknown which marker is the backup's.
 */
final class ResumedMonitors implements AutoCloseable {
  private final Map<Key, RestoreWriteMonitor> monitorsByRunKey = new HashMap<>();

  void startMonitors(ProbeKvClient client, Key prefix, PrintWriter messages) {
    for (RestoreMarker marker :
        RestoreMarker.listMarkers(
            prefix, SnapshotScanner.readAllKeys(client, RestoreMarker.PREFIX))) {
      long cursorTimestamp = client.getLong(marker.getCursorKey().toString());
      if (cursorTimestamp != 0) {
        monitorsByRunKey.put(
            marker.getRunKey(),
            new RestoreWriteMonitor(client, marker, prefix, cursorTimestamp, messages));
      }
    }
  }

  /** Returns the monitor of {@code marker}'s restore, or null, and closes all others. */
  @Nullable RestoreWriteMonitor takeMonitor(RestoreMarker marker) {
    RestoreWriteMonitor monitor = monitorsByRunKey.remove(marker.getRunKey());
    close();
    return monitor;
  }

  @Override
  public void close() {
    monitorsByRunKey.values().forEach(RestoreWriteMonitor::close);
    monitorsByRunKey.clear();
  }
}
