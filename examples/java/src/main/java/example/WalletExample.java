package example;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ScanEntry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** An idempotent payment, a refund with a floor and a scan. The argument is HOST:PORT. */
public final class WalletExample {
  private static final String CUSTOMER = "{example:customer:" + UUID.randomUUID() + "}";
  private static final String MERCHANT = "{example:merchant:" + UUID.randomUUID() + "}";
  private static final TransactionOptions CHECKOUT =
      TransactionOptions.DEFAULT.withLabel("checkout").withRecordTtl(Duration.ofDays(30));

  private WalletExample() {}

  public static void main(String[] args) {
    if (args.length != 1) {
      throw new IllegalArgumentException("usage: WalletExample HOST:PORT[,HOST:PORT...]");
    }
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      client.runTransactionWithoutResult(WalletExample::openAccount);
      // The second call finds the record and does not pay again.
      payOnce(client, CUSTOMER + ":payment:1", 500);
      payOnce(client, CUSTOMER + ":payment:1", 500);
      try {
        payOnce(client, CUSTOMER + ":payment:1", 200);
      } catch (ProbeKvException e) {
        System.out.println("another payment under the same key: " + e.getCode());
      }
      try {
        client.runTransactionWithoutResult(txn -> refundCustomer(txn, 9_000));
      } catch (ProbeKvException e) {
        System.out.println("refund: " + e.getCode());
      }
      System.out.println("customer balance: " + client.getLong(CUSTOMER + ":balance"));
      System.out.println("merchant balance: " + client.getLong(MERCHANT + ":balance"));
      List<ScanEntry> records =
          client.runTransaction(TransactionOptions.READ_ONLY, WalletExample::listPayments);
      System.out.println("payment records: " + records.size());
    }
  }

  private static void openAccount(Transaction txn) {
    txn.putLong(CUSTOMER + ":balance", 1_000);
  }

  /** The digest tells a repeat of this payment from another payment under {@code paymentKey}. */
  private static void payOnce(ProbeKvClient client, String paymentKey, long amount) {
    byte[] digest = (CUSTOMER + " " + MERCHANT + " " + amount).getBytes(StandardCharsets.UTF_8);
    client.runIdempotent(
        paymentKey, CHECKOUT.withRequestDigest(digest), txn -> payMerchant(txn, amount));
  }

  private static long payMerchant(Transaction txn, long amount) {
    long balance = txn.getLongForUpdate(CUSTOMER + ":balance");
    if (balance < amount) {
      // This throws CONDITION_FAILED, and so does every repeat of the payment.
      txn.decline("balance " + balance + " is below " + amount);
    }
    txn.putLong(CUSTOMER + ":balance", balance - amount);
    txn.add(MERCHANT + ":balance", amount - 10);
    txn.add("{example:fee}:balance", 10);
    return balance - amount;
  }

  private static void refundCustomer(Transaction txn, long amount) {
    txn.add(MERCHANT + ":balance", -amount, 0);
    txn.add(CUSTOMER + ":balance", amount);
  }

  private static List<ScanEntry> listPayments(Transaction txn) {
    List<ScanEntry> records = new ArrayList<>();
    txn.scan(CUSTOMER + ":payment:", records::add);
    return records;
  }
}
