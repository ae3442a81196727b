package example.ledger;

import example.ledger.Ledger.Hold;
import example.ledger.Ledger.Order;
import example.ledger.Ledger.Salary;
import example.ledger.Reports.Entry;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/** One day of a wallet. The argument is the HOST:PORT of an empty cluster. */
public final class LedgerExample {
  private static final String CUSTOMER = "customer:7";
  private static final String MERCHANT = "merchant:3";
  private static final String EMPLOYER = "employer:1";
  private static final Instant MIDNIGHT = Instant.now().truncatedTo(ChronoUnit.DAYS);

  private final ProbeKvClient client;
  private final Ledger ledger;
  private final Reports reports;

  private LedgerExample(ProbeKvClient client) {
    this.client = client;
    ledger = new Ledger(client);
    reports = new Reports(client);
  }

  public static void main(String[] args) {
    if (args.length != 1) {
      throw new IllegalArgumentException("usage: LedgerExample HOST:PORT[,HOST:PORT...]");
    }
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      if (client.get(Keys.formatBalance(Ledger.BANK)) != null) {
        throw new IllegalStateException("the cluster at " + args[0] + " already has a ledger");
      }
      LedgerExample example = new LedgerExample(client);
      example.runCheckouts();
      example.runHolds();
      example.printStatement();
      example.runPayroll();
      example.closeDay();
    }
  }

  private void runCheckouts() {
    ledger.depositMoney("deposit-1", CUSTOMER, 800, getHour(1));
    Order order = createOrder(2, 600);
    System.out.println("checkout: " + ledger.payOrder(order, "payment-1"));
    System.out.println("its retry: " + ledger.payOrder(order, "payment-2"));
    System.out.println("300 more: " + ledger.payOrder(createOrder(3, 300), "payment-3"));
    ledger.depositMoney("deposit-2", CUSTOMER, 2_000, getHour(4));
    System.out.println("500 more: " + ledger.payOrder(createOrder(5, 500), "payment-4"));
    System.out.println("100 more: " + ledger.payOrder(createOrder(6, 100), "payment-5"));
  }

  private void runHolds() {
    Hold captured = new Hold(createOrder(7, 200), getHour(12));
    Hold expired = new Hold(createOrder(8, 300), getHour(9));
    System.out.println(
        "holds placed: " + (ledger.placeHold(captured) && ledger.placeHold(expired)));
    System.out.println("available: " + client.getLong(Keys.formatBalance(CUSTOMER)));
    System.out.println("holds released: " + ledger.releaseDueHolds(getHour(10)));
    System.out.println("capture in time: " + ledger.captureHold(captured));
    System.out.println("capture after the release: " + ledger.captureHold(expired));
    System.out.println("available: " + client.getLong(Keys.formatBalance(CUSTOMER)));
  }

  private void printStatement() {
    List<Entry> page = reports.listEntries(MERCHANT, null, 2);
    while (!page.isEmpty()) {
      System.out.println("statement page: " + page.stream().map(Entry::amount).toList());
      page = reports.listEntries(MERCHANT, page.get(page.size() - 1).position(), 2);
    }
  }

  private void runPayroll() {
    ledger.depositMoney("deposit-3", EMPLOYER, 100_000, getHour(13));
    List<Salary> salaries =
        IntStream.range(0, 600).mapToObj(index -> new Salary("customer:" + index, 50)).toList();
    ledger.runPayroll("june", EMPLOYER, salaries, getHour(14));
    ledger.runPayroll("june", EMPLOYER, salaries, getHour(14));
    System.out.println("employer after two runs: " + client.getLong(Keys.formatBalance(EMPLOYER)));
  }

  private void closeDay() {
    String cutOff = client.getSnapshotAdmin().create("ledger-cut-off").name();
    ledger.payOrder(createOrder(25, 40), "payment-6");
    System.out.println("settled: " + ledger.settleMerchant(MERCHANT, cutOff, getHour(24)));
    ledger.settleMerchant(MERCHANT, cutOff, getHour(24));
    System.out.println("merchant afterwards: " + client.getLong(Keys.formatBalance(MERCHANT)));
    System.out.println(reports.reconcileAccounts(cutOff));

    client.execute("request:defect", new Operations().add(Keys.formatBalance(CUSTOMER), 1));
    String later = client.getSnapshotAdmin().create("ledger-after-defect").name();
    System.out.println("after a credit without an entry: " + reports.reconcileAccounts(later));
  }

  private static Order createOrder(int hour, long amount) {
    return new Order("order-" + hour, CUSTOMER, MERCHANT, amount, getHour(hour));
  }

  private static Instant getHour(int hour) {
    return MIDNIGHT.plus(hour, ChronoUnit.HOURS);
  }
}
