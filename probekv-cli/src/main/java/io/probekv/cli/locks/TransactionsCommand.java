package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.Printable;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code probekv transactions}. */
@Command(
    name = "transactions",
    description = "Show open transactions, those that block most first.")
public final class TransactionsCommand implements Callable<Integer> {
  private static final String ROW = "%-34s  %8s  %7s  %-10s  %-12s  %-21s  %-16s  %s";

  record Row(
      String id,
      long ageMs,
      int blockedCount,
      String state,
      String user,
      String clientAddress,
      String label,
      int lockCount,
      List<Key> locks) {}

  record Listing(List<Row> transactions, Map<Integer, String> serverErrors) {}

  @Mixin ConnectOptions connect = new ConnectOptions();

  @Mixin ListingOptions listing = new ListingOptions(100);

  @Override
  public Integer call() throws IOException {
    int limit = listing.getLimit(InspectRequest.GetTransactions.MAX_COUNT);
    ClientOptions options = connect.createClientOptions();
    ClusterMap map = ServerReplies.fetchMap(connect.getAddresses(), options);
    InspectRequest getLocks = new InspectRequest.GetLocks(InspectRequest.GetLocks.MAX_LIMIT);
    // The two queries run at once, so that a silent server costs one timeout.
    CompletableFuture<ServerReplies<InspectReply.Locks>> pendingLocks =
        CompletableFuture.supplyAsync(
            () -> ServerReplies.queryMembers(map, options, getLocks, InspectReply.Locks.class));
    ServerReplies<InspectReply.Transactions> result =
        ServerReplies.queryMembers(
                map, options, new InspectRequest.GetTransactions(), InspectReply.Transactions.class)
            .requireReply();
    ServerReplies<InspectReply.Locks> locks = pendingLocks.join();
    locks.errors().forEach(result.errors()::putIfAbsent);
    Map<TxnId, Integer> blockedCounts = countBlockedRequests(locks);
    List<Row> rows =
        result.replies().values().stream()
            .flatMap(reply -> reply.transactions().stream())
            .map(report -> createRow(report, blockedCounts.getOrDefault(report.txnId(), 0)))
            .sorted(
                Comparator.comparingInt(Row::blockedCount).thenComparingLong(Row::ageMs).reversed())
            .limit(limit)
            .toList();
    if (listing.isJson) {
      JsonOutput.printValue(new Listing(rows, result.errors()));
    } else if (rows.isEmpty()) {
      System.out.println("No transaction is open.");
    } else {
      System.out.println(
          String.format(
              ROW, "ID", "AGE MS", "BLOCKS", "STATE", "USER", "CLIENT", "LABEL", "LOCKS"));
      rows.forEach(TransactionsCommand::printRow);
    }
    result.printErrors();
    return 0;
  }

  /** Returns how many requests of others wait for each transaction's locks. */
  private static Map<TxnId, Integer> countBlockedRequests(ServerReplies<InspectReply.Locks> locks) {
    Map<TxnId, Integer> counts = new HashMap<>();
    for (InspectReply.Locks reply : locks.replies().values()) {
      for (LockReport lock : reply.locks()) {
        for (LockReport.Entry holder : lock.holders()) {
          long ownCount =
              lock.waiters().stream()
                  .filter(waiter -> waiter.txnId().equals(holder.txnId()))
                  .count();
          counts.merge(holder.txnId(), lock.waiterCount() - (int) ownCount, Integer::sum);
        }
      }
    }
    return counts;
  }

  private static Row createRow(TransactionReport report, int blockedCount) {
    return new Row(
        report.txnId().toString(),
        report.ageMs(),
        blockedCount,
        report.isCommitting() ? "committing" : "open",
        report.user(),
        report.clientAddress(),
        report.label(),
        report.keyCount(),
        report.keys());
  }

  private static void printRow(Row row) {
    String locks =
        row.locks().stream().map(Key::toString).collect(Collectors.joining(" "))
            + (row.lockCount() > row.locks().size() ? " ... " + row.lockCount() + " in total" : "");
    System.out.println(
        String.format(
            ROW,
            row.id(),
            row.ageMs(),
            row.blockedCount(),
            row.state(),
            Printable.escapeText(row.user()),
            row.clientAddress(),
            Printable.escapeText(row.label()),
            locks));
  }
}
