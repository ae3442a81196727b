package example.ledger;

import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Checks the ledger example with colliding ids and old holds. The argument is HOST:PORT. */
public final class LedgerChecks {
  private static final Instant NOW = Instant.now();

  private final ProbeKvClient client;
  private final Ledger ledger;

  private LedgerChecks(ProbeKvClient client) {
    this.client = client;
    ledger = new Ledger(client);
  }

  public static void main(String[] args) {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      LedgerChecks checks = new LedgerChecks(client);
      checks.checkEqualIds();
      checks.checkOldHolds();
    }
  }

  private void checkEqualIds() {
    List<String> differingAccounts = listDifferingAccounts("before-equal-ids");
    for (String customer : List.of("customer:a", "customer:b")) {
      ledger.depositMoney("1", customer, 500, NOW);
      Ledger.Order order = new Ledger.Order("1", customer, "merchant:a", 100, NOW);
      Ledger.Hold hold = new Ledger.Hold(order, NOW.plusSeconds(3600));
      requireEqual(true, ledger.placeHold(hold) && ledger.captureHold(hold));
      requireEqual("1", ledger.payOrder(order, "1"));
      ledger.runPayroll("july", customer, List.of(new Ledger.Salary("customer:c", 10)), NOW);
    }
    requireEqual(4, new Reports(client).listEntries("merchant:a", null, 10).size());
    requireEqual(20L, client.getLong(Keys.formatBalance("customer:c")));
    requireEqual(differingAccounts, listDifferingAccounts("after-equal-ids"));
  }

  private void checkOldHolds() {
    Instant orderTime = NOW.minus(Duration.ofDays(90));
    requireEqual(true, ledger.captureHold(writeHold("open", orderTime, NOW.plusSeconds(3600))));
    writeHold("overdue", orderTime, orderTime.plusSeconds(1));
    requireEqual(1L, ledger.releaseDueHolds(NOW));

    client.execute("request:malformed", new Operations().put(Keys.formatDuePrefix(0) + "0", "?"));
    writeHold("after-malformed", orderTime, orderTime.plusSeconds(1));
    try {
      ledger.releaseDueHolds(NOW);
      throw new AssertionError("the sweep did not report the malformed hold");
    } catch (RuntimeException expected) {
      requireEqual(0L, client.getLong(Keys.formatHeldBalance("customer:d")));
    }
  }

  /** Writes what {@code placeHold} would have written at {@code orderTime}. */
  private Ledger.Hold writeHold(String id, Instant orderTime, Instant dueTime) {
    Ledger.Hold hold =
        new Ledger.Hold(new Ledger.Order(id, "customer:d", "merchant:a", 5, orderTime), dueTime);
    client.execute(
        "request:old-hold:" + id,
        new Operations()
            .add(Keys.formatHeldBalance("customer:d"), 5)
            .put(Keys.formatHold("customer:d", id), hold.encode())
            .put(Keys.formatDueHold(hold), hold.encode()));
    return hold;
  }

  private List<String> listDifferingAccounts(String snapshot) {
    client.getSnapshotAdmin().create(snapshot);
    return new Reports(client).reconcileAccounts(snapshot).differingAccounts();
  }

  private static void requireEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", but got " + actual);
    }
  }
}
