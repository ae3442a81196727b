package io.probekv.cli.feed;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.Durations;
import io.probekv.cli.common.JsonOutput;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedAdmin;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedSummary;
import io.probekv.protocol.feed.FeedRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv feed}. */
@Command(name = "feed", description = "Show the change feed's state, or set its retention.")
public final class FeedCommand implements Callable<Integer> {
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "How long to keep commits, such as 90s, 30m, 24h or 7d; or off.")
  @Nullable String retention;

  @Option(
      names = "--end-leases",
      description = "With --retention: stop keeping commits for backups and standbys.")
  boolean endsLeases;

  @Option(names = "--json", description = "Print one line of JSON.")
  boolean printsJson;

  @Spec CommandSpec spec = CommandSpec.create();

  /** The timestamps and the cursor are absent while the feed is off. */
  record Report(
      long retentionMs,
      int leaseCount,
      long storedBytes,
      @Nullable Long startTimestamp,
      @Nullable Long resolvedTimestamp,
      @Nullable String oldestCursor) {}

  @Override
  public Integer call() throws IOException {
    if (endsLeases && retention == null) {
      throw new IllegalArgumentException("--end-leases requires --retention");
    }
    Duration duration = retention == null ? null : parseRetention(retention);
    try (ProbeKvClient client = connection.connectClient()) {
      FeedAdmin admin = client.getFeedAdmin();
      FeedSummary summary =
          duration == null ? admin.fetchSummary() : admin.setRetention(duration, endsLeases);
      FeedCursor oldest =
          new FeedCursor(client.getClusterMap().clusterId(), summary.startTimestamp());
      if (printsJson) {
        printJson(summary, oldest);
      } else {
        printText(summary, oldest);
      }
    }
    return 0;
  }

  private static void printJson(FeedSummary summary, FeedCursor oldest) throws IOException {
    boolean isOn = !summary.retention().isZero();
    JsonOutput.printValue(
        new Report(
            summary.retention().toMillis(),
            summary.leaseCount(),
            summary.storedBytes(),
            isOn ? summary.startTimestamp() : null,
            isOn ? summary.resolvedTimestamp() : null,
            isOn ? oldest.toString() : null));
  }

  private void printText(FeedSummary summary, FeedCursor oldest) {
    PrintWriter output = spec.commandLine().getOut();
    if (summary.retention().isZero()) {
      output.println("The change feed is off.");
    } else {
      output.printf(
          Locale.ROOT,
          "The change feed is on, with a retention of %s.%nIt has the commits after %s.%nOldest cursor: %s%n",
          summary.retention().toString().substring("PT".length()).toLowerCase(Locale.ROOT),
          FeedCursor.toInstant(summary.startTimestamp()),
          oldest);
    }
    output.printf(
        Locale.ROOT,
        "Stored: %,d bytes a copy. Leases of backups: %d.%n",
        summary.storedBytes(),
        summary.leaseCount());
  }

  private static Duration parseRetention(String text) {
    if (text.equals("off") || text.equals("0")) {
      return Duration.ZERO;
    }
    Duration duration = Durations.parseDuration(text);
    if (duration == null) {
      throw new IllegalArgumentException(
          "--retention '" + text + "' is not a duration such as 90s, 30m, 24h or 7d, or off");
    }
    if (duration.toMillis() > FeedRequest.MAX_RETENTION_MS) {
      throw new IllegalArgumentException("--retention " + text + " exceeds the limit of 365d");
    }
    return duration;
  }
}
