package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv deadlocks}. */
@Command(name = "deadlocks", description = "Show recent deadlock cycles, newest first.")
public final class DeadlocksCommand implements Callable<Integer> {
  record Listing(List<DeadlockReport> deadlocks, Map<Integer, String> serverErrors) {}

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = {"--graphviz", "--dot"},
      description = "Print one graph in the DOT language.")
  boolean isGraphviz;

  @Mixin ListingOptions listing = new ListingOptions(20);

  @Override
  public Integer call() throws IOException {
    int limit = listing.getLimit(100_000);
    if (listing.isJson && isGraphviz) {
      throw new IllegalArgumentException("--json and --graphviz are mutually exclusive");
    }
    ServerReplies<InspectReply.Deadlocks> result =
        ServerReplies.queryServers(
            connect, new InspectRequest.GetDeadlocks(), InspectReply.Deadlocks.class);
    List<DeadlockReport> deadlocks =
        result.replies().values().stream()
            .flatMap(reply -> reply.deadlocks().stream())
            .sorted(Comparator.comparingLong(DeadlockReport::resolvedAtMs).reversed())
            .limit(limit)
            .toList();
    if (listing.isJson) {
      JsonOutput.printValue(new Listing(deadlocks, result.errors()));
    } else if (isGraphviz) {
      System.out.print(
          DeadlockGraph.formatCycles(deadlocks.stream().map(DeadlockReport::cycle).toList()));
    } else if (deadlocks.isEmpty()) {
      System.out.println("No deadlocks were reported.");
    } else {
      deadlocks.forEach(DeadlocksCommand::printDeadlock);
    }
    result.printErrors();
    return 0;
  }

  private static void printDeadlock(DeadlockReport deadlock) {
    List<DeadlockCycle.Member> members = deadlock.cycle().members();
    System.out.printf(
        "%s  %d transactions, validated after %d ms%n",
        Instant.ofEpochMilli(deadlock.resolvedAtMs()), members.size(), deadlock.durationMs());
    members.forEach(member -> System.out.println("  " + member));
    System.out.println("  " + members.get(0).txnId() + ", the victim");
  }
}
