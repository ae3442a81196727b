package io.probekv.cli.feed;

import io.probekv.backup.OutageRetries;
import io.probekv.cli.common.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.EntryBatch;
import io.probekv.protocol.Printable;
import io.probekv.server.feed.FeedJsonWriter;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv changes}. */
@Command(
    name = "changes",
    description = "Print committed transactions as JSON lines, until stopped.")
public final class ChangesCommand implements Callable<Integer> {
  private static final long IDLE_LINE_INTERVAL_MICROS = 1_000_000;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern PARTITION = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  @Mixin ConnectOptions connection = new ConnectOptions();

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description = "Continue after the cursor of a resolved line (default: start now).")
  @Nullable String cursor;

  @Option(
      names = "--prefix",
      paramLabel = "P",
      description = "Print only the writes to keys that start with P. It can be repeated.")
  List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      description = "Print only share I, from 0, of N disjoint shares of the transactions.")
  String partition = "0/1";

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    FeedOptions options = createOptions();
    PrintWriter warnings = spec.commandLine().getErr();
    try (ProbeKvClient client =
            OutageRetries.retryUntilAvailable(connection::connectClient, warnings);
        Subscription subscription =
            OutageRetries.retryUntilAvailable(() -> client.subscribe(options), warnings);
        FeedJsonWriter writer =
            new FeedJsonWriter(
                new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16))) {
      long printedTimestamp = 0;
      for (long timestamp = subscription.getStartCursor().timestamp(); ; ) {
        FeedBatch batch = pollBatch(subscription, timestamp, warnings);
        timestamp = batch.getResolvedTimestamp();
        if (!((EntryBatch) batch).getEntries().isEmpty()
            || timestamp - printedTimestamp >= IDLE_LINE_INTERVAL_MICROS) {
          writer.writeBatch(batch);
          printedTimestamp = timestamp;
        }
      }
    }
  }

  /** Returns the batch that follows {@code timestamp}, and reports a stall to {@code warnings}. */
  public static FeedBatch pollBatch(
      Subscription subscription, long timestamp, PrintWriter warnings) {
    while (true) {
      FeedBatch batch = subscription.poll(STALL_TIMEOUT);
      if (batch.getResolvedTimestamp() > timestamp) {
        return batch;
      }
      warnings.println(
          "The change feed waits at "
              + FeedCursor.toInstant(timestamp)
              + ": "
              + Printable.escapeText(
                  Objects.requireNonNullElse(
                      subscription.findDelayReason(), "a transaction is in doubt")));
    }
  }

  private FeedOptions createOptions() {
    Matcher parts = PARTITION.matcher(partition);
    if (!parts.matches()) {
      throw new IllegalArgumentException("--partition '" + partition + "' is not I/N, such as 0/4");
    }
    FeedOptions options =
        FeedOptions.DEFAULT
            .withPrefixes(prefixes.isEmpty() ? List.of("") : prefixes)
            .withPartition(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    return cursor == null ? options : options.withCursor(cursor);
  }
}
