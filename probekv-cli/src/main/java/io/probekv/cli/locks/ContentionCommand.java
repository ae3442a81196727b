package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code probekv contention}. */
@Command(
    name = "contention",
    description =
        "Show the keys that caused the most lock waiting in the last hour, and their blockers.")
public final class ContentionCommand implements Callable<Integer> {
  /** A striped counter's waiting is spread over the servers, so each reports more than is shown. */
  private static final int MIN_KEYS_PER_SERVER = 100;

  record Listing(List<ContentionReport> keys, Map<Integer, String> serverErrors) {}

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Mixin ListingOptions listing = new ListingOptions(20);

  @Override
  public Integer call() throws IOException {
    int limit = listing.getLimit(InspectRequest.GetContention.MAX_LIMIT);
    ServerReplies<InspectReply.Contention> result =
        ServerReplies.queryServers(
            connect,
            new InspectRequest.GetContention(Math.max(limit, MIN_KEYS_PER_SERVER)),
            InspectReply.Contention.class);
    List<ContentionReport> reports =
        ContentionReport.mergeByKey(
                result.replies().values().stream().flatMap(reply -> reply.keys().stream()))
            .stream()
            .limit(limit)
            .toList();
    if (listing.isJson) {
      JsonOutput.printValue(new Listing(reports, result.errors()));
    } else if (reports.isEmpty()) {
      System.out.println("No lock waiting was reported for the last hour.");
    } else {
      reports.forEach(ContentionCommand::printReport);
    }
    result.printErrors();
    return 0;
  }

  private static void printReport(ContentionReport report) {
    System.out.printf(
        "%s%n  %d ms of waiting from %s to %s%n  longest wait %d ms at %s, longest queue %d%n",
        report.key(),
        report.waitMs(),
        formatTime(report.firstAtMs()),
        formatTime(report.lastAtMs()),
        report.maxWaitMs(),
        formatTime(report.maxWaitAtMs()),
        report.maxWaiterCount());
    for (ContentionReport.Blocker blocker : report.blockers()) {
      System.out.printf(
          "  %d ms behind %s, last at %s; the oldest was %s at an age of %d ms%n",
          blocker.waitMs(),
          blocker.label().isEmpty()
              ? "transactions without a label"
              : "'" + Printable.escapeText(blocker.label()) + "'",
          formatTime(blocker.lastAtMs()),
          blocker.oldestTxnId(),
          blocker.maxAgeMs());
    }
  }

  private static String formatTime(long unixMs) {
    return Instant.ofEpochMilli(unixMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
