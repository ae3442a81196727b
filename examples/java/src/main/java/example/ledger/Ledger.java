package example.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;

/** The transactions that move money. Each is safe to repeat. See docs/ledger-guide.md. */
final class Ledger {
  static final String BANK = "bank";
  static final long DAILY_LIMIT = 1_000;
  private static final int PAYROLL_CHUNK_SIZE = 250;
  private static final Duration RECORD_LIFETIME = Duration.ofDays(30);
  private static final int SWEEP_PAGE_SIZE = 1_000;

  /** {@code time} is when the order was created, so it is equal in every retry. */
  record Order(String id, String customer, String merchant, long amount, Instant time) {
    Order {
      requirePositive(amount);
    }
  }

  /** Money that is reserved for {@code order} until {@code dueTime}. */
  record Hold(Order order, Instant dueTime) {
    String encode() {
      return "%s %s %s %s %s %s"
          .formatted(order.id, order.customer, order.merchant, order.amount, order.time, dueTime);
    }

    static Hold decode(byte[] value) {
      String[] fields = new String(value, UTF_8).split(" ");
      long amount = Long.parseLong(fields[3]);
      return new Hold(
          new Order(fields[0], fields[1], fields[2], amount, Instant.parse(fields[4])),
          Instant.parse(fields[5]));
    }
  }

  record Salary(String customer, long amount) {
    Salary {
      requirePositive(amount);
    }
  }

  private final ProbeKvClient client;

  Ledger(ProbeKvClient client) {
    this.client = client;
  }

  void depositMoney(String id, String account, long amount, Instant time) {
    requirePositive(amount);
    Operations operations = new Operations();
    appendTransfer(operations, BANK, account, amount, Keys.formatScopedId(account, id), time);
    client.execute(Keys.formatRequest(account, id), createOptions("deposit", time), operations);
  }

  /** Returns the payment id of the order's first checkout, or the reason for its decline. */
  String payOrder(Order order, String newPaymentId) {
    LocalDate day = LocalDate.ofInstant(order.time, ZoneOffset.UTC);
    Operations operations =
        new Operations().add(Keys.formatSpending(order.customer, day), -order.amount, -DAILY_LIMIT);
    appendPayment(operations, "pay", order);
    TransactionOptions options =
        createOptions("checkout", order.time)
            .withRequestDigest((order.merchant + " " + order.amount).getBytes(UTF_8));
    try {
      String key = Keys.formatRequest(order.customer, "pay:" + order.id);
      return new String(
          client.execute(key, options, operations, newPaymentId.getBytes(UTF_8)), UTF_8);
    } catch (ProbeKvException e) {
      requireDecline(e);
      return e.getOperationIndex() == 0 ? "over the daily limit" : "insufficient funds";
    }
  }

  /** Returns false if the funds are insufficient. */
  boolean placeHold(Hold hold) {
    Order order = hold.order;
    return tryExecute(
        "hold",
        order,
        createOptions("hold", order.time),
        new Operations()
            .add(Keys.formatBalance(order.customer), -order.amount, 0)
            .add(Keys.formatHeldBalance(order.customer), order.amount)
            .put(Keys.formatHold(order.customer, order.id), hold.encode())
            .put(Keys.formatDueHold(hold), hold.encode()));
  }

  /** Returns false if the hold has been released. */
  boolean captureHold(Hold hold) {
    Operations operations = createHoldRemoval(hold);
    appendPayment(operations, "capture", hold.order);
    return tryExecute("capture", hold.order, createOptions("capture", hold.dueTime), operations);
  }

  /**
   * Releases up to a page of each bucket's holds that are due, and returns their number. After a
   * failure it continues with the other holds, and then throws the last one.
   */
  long releaseDueHolds(Instant now) {
    long releasedCount = 0;
    RuntimeException lastFailure = null;
    for (int bucket = 0; bucket < Keys.BUCKET_COUNT; bucket++) {
      List<ScanEntry> entries = List.of();
      try {
        entries = scanDueHolds(bucket, now);
      } catch (ProbeKvException e) {
        lastFailure = e;
      }
      for (ScanEntry entry : entries) {
        try {
          releasedCount += releaseHold(Hold.decode(entry.value())) ? 1 : 0;
        } catch (RuntimeException e) {
          lastFailure = e;
        }
      }
    }
    if (lastFailure != null) {
      throw lastFailure;
    }
    return releasedCount;
  }

  /** Pays out the merchant's balance in the snapshot {@code cutOff}, and returns that amount. */
  long settleMerchant(String merchant, String cutOff, Instant cutOffTime) {
    long amount =
        client.runTransaction(
            TransactionOptions.READ_ONLY.withSnapshot(cutOff),
            txn -> txn.getLong(Keys.formatBalance(merchant)));
    String id = "settlement:" + cutOff;
    Operations operations = new Operations();
    appendTransfer(operations, merchant, BANK, amount, Keys.formatScopedId(merchant, id), cutOffTime);
    client.execute(
        Keys.formatRequest(merchant, id), createOptions("settlement", cutOffTime), operations);
    return amount;
  }

  /** After an interruption, call it again with the same arguments. */
  void runPayroll(String id, String employer, List<Salary> salaries, Instant time) {
    String escrow = "payroll:" + employer + "@" + id;
    TransactionOptions options = createOptions("payroll", time);
    Operations funding = new Operations();
    String fundingId = Keys.formatScopedId(escrow, "funding");
    appendTransfer(funding, employer, escrow, sumSalaries(salaries), fundingId, time);
    client.execute(Keys.formatRequest(escrow, "funding"), options, funding);
    for (int start = 0; start < salaries.size(); start += PAYROLL_CHUNK_SIZE) {
      List<Salary> chunk =
          salaries.subList(start, Math.min(salaries.size(), start + PAYROLL_CHUNK_SIZE));
      Operations operations = new Operations();
      appendPosting(operations, escrow, -sumSalaries(chunk), "chunk:" + start, time);
      for (int index = 0; index < chunk.size(); index++) {
        Salary salary = chunk.get(index);
        String entryId = Keys.formatScopedId(escrow, "salary:" + (start + index));
        appendPosting(operations, salary.customer, salary.amount, entryId, time);
      }
      client.execute(Keys.formatRequest(escrow, "chunk:" + start), options, operations);
    }
  }

  private List<ScanEntry> scanDueHolds(int bucket, Instant now) {
    String prefix = Keys.formatDuePrefix(bucket);
    ScanBounds bounds = new ScanBounds(null, Key.of(prefix + Keys.formatTime(now)), false);
    return client.runTransaction(
        TransactionOptions.READ_ONLY, txn -> txn.scan(prefix, bounds, SWEEP_PAGE_SIZE));
  }

  /** It has no expiry, because it must apply however late. Its condition prevents a repeat. */
  private boolean releaseHold(Hold hold) {
    TransactionOptions options = TransactionOptions.DEFAULT.withLabel("release");
    return tryExecute("release", hold.order, options, createHoldRemoval(hold));
  }

  /** Returns the operations that end {@code hold}, and make its money available again. */
  private static Operations createHoldRemoval(Hold hold) {
    Order order = hold.order;
    String key = Keys.formatHold(order.customer, order.id);
    return new Operations()
        .ifEquals(key, hold.encode())
        .delete(key)
        .delete(Keys.formatDueHold(hold))
        .add(Keys.formatHeldBalance(order.customer), -order.amount)
        .add(Keys.formatBalance(order.customer), order.amount);
  }

  private static void appendPayment(Operations operations, String action, Order order) {
    String entryId = Keys.formatScopedId(order.customer, action + ":" + order.id);
    appendTransfer(operations, order.customer, order.merchant, order.amount, entryId, order.time);
  }

  /** {@code entryId} is the account and id of the idempotency key, so no other request has it. */
  private static void appendTransfer(
      Operations operations, String payer, String payee, long amount, String entryId, Instant time) {
    if (payer.equals(payee)) {
      throw new IllegalArgumentException("payer and payee are both " + payer);
    }
    appendPosting(operations, payer, -amount, entryId, time);
    appendPosting(operations, payee, amount, entryId, time);
  }

  /** Changes a balance and records that. Only the bank's balance may be negative. */
  private static void appendPosting(
      Operations operations, String account, long amount, String id, Instant time) {
    if (amount < 0 && !account.equals(BANK)) {
      operations.add(Keys.formatBalance(account), amount, 0);
    } else {
      operations.add(Keys.formatBalance(account), amount);
    }
    operations.putLong(Keys.formatEntry(account, time, id), amount);
  }

  private boolean tryExecute(String action, Order order, TransactionOptions options, Operations operations) {
    try {
      String key = Keys.formatRequest(order.customer, action + ":" + order.id);
      client.execute(key, options, operations);
      return true;
    } catch (ProbeKvException e) {
      requireDecline(e);
      return false;
    }
  }

  private static TransactionOptions createOptions(String label, Instant requestTime) {
    return TransactionOptions.DEFAULT
        .withLabel(label)
        .withRecordExpiry(requestTime.plus(RECORD_LIFETIME));
  }

  private static long sumSalaries(List<Salary> salaries) {
    return salaries.stream().mapToLong(Salary::amount).reduce(0, Math::addExact);
  }

  private static void requireDecline(ProbeKvException failure) {
    if (failure.getCode() != ErrorCode.CONDITION_FAILED) {
      throw failure;
    }
  }

  private static void requirePositive(long amount) {
    if (amount <= 0) {
      throw new IllegalArgumentException("amount " + amount + " is not positive");
    }
  }
}
