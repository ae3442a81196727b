package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code probekv locks}. */
@Command(
    name = "locks",
    description = "Show current lock holders and waiters, longest queues first.")
public final class LocksCommand implements Callable<Integer> {
  record Listing(List<LockReport> locks, Map<Integer, String> serverErrors) {}

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Mixin ListingOptions listing = new ListingOptions(100);

  @Override
  public Integer call() throws IOException {
    int limit = listing.getLimit(InspectRequest.GetLocks.MAX_LIMIT);
    ServerReplies<InspectReply.Locks> result =
        ServerReplies.queryServers(
            connect, new InspectRequest.GetLocks(limit), InspectReply.Locks.class);
    List<LockReport> locks =
        result.replies().values().stream()
            .flatMap(reply -> reply.locks().stream())
            .sorted(Comparator.comparingInt(LockReport::waiterCount).reversed())
            .limit(limit)
            .toList();
    if (listing.isJson) {
      JsonOutput.printValue(new Listing(locks, result.errors()));
    } else if (locks.isEmpty()) {
      System.out.println("No locks were reported.");
    } else {
      locks.forEach(LocksCommand::printLock);
    }
    result.printErrors();
    return 0;
  }

  private static void printLock(LockReport lock) {
    System.out.println(lock.key() + " at shard " + lock.shardId());
    printEntries("holder", lock.holders(), lock.holderCount());
    printEntries("waiter", lock.waiters(), lock.waiterCount());
  }

  private static void printEntries(String role, List<LockReport.Entry> entries, int totalCount) {
    for (LockReport.Entry entry : entries) {
      System.out.printf(
          "  %s  %-9s  %s%s%s%n",
          role,
          entry.mode(),
          entry.txnId(),
          entry.label().isEmpty() ? "" : " (" + Printable.escapeText(entry.label()) + ")",
          entry.waitedMs() == 0 ? "" : " for " + entry.waitedMs() + " ms");
    }
    if (totalCount > entries.size()) {
      System.out.printf("  ... %d %ss in total%n", totalCount, role);
    }
  }
}
