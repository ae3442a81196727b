package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.Printable;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv slow-log}. */
@Command(
    name = "slow-log",
    description =
        "Show recent transactions above --slow-threshold-ms, newest first, with their time in each phase.")
public final class SlowLogCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_WAITS = 5;

  record Listing(List<SlowTransaction> transactions, Map<Integer, String> serverErrors) {}

  @Mixin ConnectOptions connect = new ConnectOptions();
  @Mixin ListingOptions listing = new ListingOptions(100);

  @Option(
      names = "--trace-id",
      paramLabel = "ID",
      description = "Show only the attempts with this trace id.")
  String traceId = "";

  @Override
  public Integer call() throws IOException {
    int limit = listing.getLimit(InspectRequest.GetSlowAttempts.MAX_LIMIT);
    ServerReplies<InspectReply.SlowAttempts> result =
        ServerReplies.queryServers(
            connect,
            new InspectRequest.GetSlowAttempts(limit, traceId),
            InspectReply.SlowAttempts.class);
    List<SlowAttempt> attempts =
        result.replies().values().stream()
            .flatMap(reply -> reply.attempts().stream())
            .sorted(Comparator.comparingLong(SlowAttempt::endMs).reversed())
            .limit(limit)
            .toList();
    ServerReplies<InspectReply.LockWaits> waits =
        ServerReplies.queryMembers(
            result.map(),
            connect.createClientOptions(),
            new InspectRequest.GetLockWaits(attempts.stream().map(SlowAttempt::txnId).toList()),
            InspectReply.LockWaits.class);
    waits.errors().forEach(result.errors()::putIfAbsent);
    Map<TxnId, List<LockWaitReport>> waitsByTxnId =
        waits.replies().values().stream()
            .flatMap(reply -> reply.waits().stream())
            .collect(Collectors.groupingBy(LockWaitReport::txnId));
    List<SlowTransaction> transactions =
        attempts.stream()
            .map(
                attempt ->
                    SlowTransaction.of(
                        attempt, waitsByTxnId.getOrDefault(attempt.txnId(), List.of())))
            .toList();
    if (listing.isJson) {
      JsonOutput.printValue(new Listing(transactions, result.errors()));
    } else if (transactions.isEmpty()) {
      System.out.println("No slow transaction was reported.");
    } else {
      transactions.forEach(SlowLogCommand::printTransaction);
    }
    result.printErrors();
    return 0;
  }

  private static void printTransaction(SlowTransaction slow) {
    System.out.printf(
        "%s %d ms %s%s%s, user %s at %s, id %s%n",
        slow.time(),
        slow.totalMs(),
        slow.result(),
        formatText("label", slow.label()),
        formatText("trace", slow.traceId()),
        Printable.escapeText(slow.user()),
        slow.clientAddress(),
        slow.id());
    System.out.printf(
        "  retries %d, queue %d, lock waits %d, reads %d, replication %d, client %d%n",
        slow.retryMs(),
        slow.queueMs(),
        slow.lockWaitMs(),
        slow.readMs(),
        slow.replicationMs(),
        slow.clientMs());
    for (SlowTransaction.LockWait wait :
        slow.lockWaits().stream().limit(MAX_PRINTED_WAITS).toList()) {
      System.out.printf(
          "  waited %d ms for %s%s%s%n",
          wait.waitMs(),
          wait.key(),
          wait.holderId() == null ? "" : ", held by " + wait.holderId(),
          formatText("label", wait.holderLabel()));
    }
  }

  private static String formatText(String name, String text) {
    return text.isEmpty() ? "" : ", " + name + " '" + Printable.escapeText(text) + "'";
  }
}
