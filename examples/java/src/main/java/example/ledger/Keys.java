package example.ledger;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The key layout. Accounts and ids must contain no brace, slash, at sign or space. */
final class Keys {
  static final int BUCKET_COUNT = 16;
  static final String BALANCE_PREFIX = "balance:";
  static final String ENTRY_PREFIX = "entry:";

  private Keys() {}

  static String formatBalance(String account) {
    return BALANCE_PREFIX + "{" + account + "}";
  }

  static String formatHeldBalance(String account) {
    return formatBalance(account) + ":held";
  }

  static String formatRequest(String account, String id) {
    return "request:{" + account + "}:" + id;
  }

  /** Makes {@code id}, which is unique for {@code account}, unique among all accounts. */
  static String formatScopedId(String account, String id) {
    return account + "/" + id;
  }

  static String formatSpending(String account, LocalDate day) {
    return "spending:{" + account + "}:" + day;
  }

  static String formatHold(String account, String orderId) {
    return "hold:{" + account + "}:" + orderId;
  }

  static String formatDuePrefix(int bucket) {
    return "due:{due/" + bucket + "}:";
  }

  static String formatDueHold(Ledger.Hold hold) {
    String id = formatScopedId(hold.order().customer(), hold.order().id());
    return formatDuePrefix(Math.floorMod(id.hashCode(), BUCKET_COUNT))
        + formatTime(hold.dueTime())
        + ":"
        + id;
  }

  /** A hash tag is one shard, so the entries of a busy account are spread over several. */
  static List<String> listEntryPrefixes(String account) {
    return account.startsWith("customer:")
        ? List.of(ENTRY_PREFIX + "{" + account + "}:")
        : IntStream.range(0, BUCKET_COUNT)
            .mapToObj(bucket -> ENTRY_PREFIX + "{" + account + "/" + bucket + "}:")
            .toList();
  }

  /** {@code id} must be unique among the account's entries. */
  static String formatEntry(String account, Instant time, String id) {
    List<String> prefixes = listEntryPrefixes(account);
    return prefixes.get(Math.floorMod(id.hashCode(), prefixes.size()))
        + formatTime(time)
        + ":"
        + id;
  }

  /** Has a fixed width, so that byte order is time order. */
  static String formatTime(Instant time) {
    return String.format(Locale.ROOT, "%013d", time.toEpochMilli());
  }

  static String parseAccount(String key) {
    return key.split("[{/}]")[1];
  }
}
