package example.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Statements and reconciliation. They take no locks. */
final class Reports {
  private static final int WORKER_COUNT = 4;
  private static final int PAGE_SIZE = 1_000;

  /** {@code position} is the entry's time and id. */
  record Entry(String position, long amount) {}

  /** The books are correct if {@code total} is 0 and no account differs from its entries. */
  record Reconciliation(int accountCount, long total, List<String> differingAccounts) {}

  private final ProbeKvClient client;

  Reports(ProbeKvClient client) {
    this.client = client;
  }

  /** Returns the newest {@code limit} entries before {@code endPosition}, which may be null. */
  List<Entry> listEntries(String account, String endPosition, int limit) {
    return client.runTransaction(
        TransactionOptions.READ_ONLY, txn -> mergeEntries(txn, account, endPosition, limit));
  }

  Reconciliation reconcileAccounts(String snapshot) {
    Map<String, Long> balances = sumByAccount(snapshot, Keys.BALANCE_PREFIX);
    Map<String, Long> entrySums = sumByAccount(snapshot, Keys.ENTRY_PREFIX);
    List<String> differingAccounts =
        Stream.concat(balances.keySet().stream(), entrySums.keySet().stream())
            .filter(
                name -> !balances.getOrDefault(name, 0L).equals(entrySums.getOrDefault(name, 0L)))
            .distinct()
            .toList();
    long total = balances.values().stream().reduce(0L, Math::addExact);
    return new Reconciliation(balances.size(), total, differingAccounts);
  }

  private static List<Entry> mergeEntries(
      Transaction txn, String account, String endPosition, int limit) {
    List<Entry> entries = new ArrayList<>();
    for (String prefix : Keys.listEntryPrefixes(account)) {
      Key end = endPosition == null ? null : Key.of(prefix + endPosition);
      for (ScanEntry entry : txn.scan(prefix, new ScanBounds(null, end, true), limit)) {
        entries.add(new Entry(decodeKey(entry).substring(prefix.length()), decodeAmount(entry)));
      }
    }
    entries.sort(Comparator.comparing(Entry::position).reversed());
    return entries.subList(0, Math.min(limit, entries.size()));
  }

  /** The workers share only the snapshot's name, so they could be separate processes. */
  private Map<String, Long> sumByAccount(String snapshot, String prefix) {
    Map<String, Long> sums = new ConcurrentHashMap<>();
    SlotCursor.divideSlots(WORKER_COUNT).parallelStream()
        .forEach(firstCursor -> addRange(snapshot, prefix, firstCursor, sums));
    return sums;
  }

  private void addRange(
      String snapshot, String prefix, byte[] firstCursor, Map<String, Long> sums) {
    TransactionOptions options = TransactionOptions.READ_ONLY.withSnapshot(snapshot);
    for (byte[] cursor = firstCursor; cursor != null; ) {
      byte[] position = cursor;
      ScanPage page =
          client.runTransaction(options, txn -> txn.scanPage(Key.of(prefix), position, PAGE_SIZE));
      for (ScanEntry entry : page.entries()) {
        sums.merge(Keys.parseAccount(decodeKey(entry)), decodeAmount(entry), Math::addExact);
      }
      cursor = page.nextCursor();
    }
  }

  private static String decodeKey(ScanEntry entry) {
    return new String(entry.key().getBytes(), UTF_8);
  }

  private static long decodeAmount(ScanEntry entry) {
    return Long.parseLong(new String(entry.value(), UTF_8));
  }
}
