import io.probekv.client.*;
import java.time.Duration;
import java.util.concurrent.*;

/** Arguments: addresses and record TTL in seconds. Prints the second copy's start, outcome and duration, and the balance. */
public class OwnRecord {
  public static void main(String[] args) throws Exception {
    Duration ttl = Duration.ofSeconds(Long.parseLong(args[1]));
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      makePayment(client, "warm-up:", ttl);
      long startNanos = System.nanoTime();
      String first = makePayment(client, "", ttl);
      var holder = client.beginTransaction();
      holder.getForUpdate("merchant");
      long secondStartMs = (System.nanoTime() - startNanos) / 1_000_000;
      FutureTask<String> second = new FutureTask<>(() -> makePayment(client, "", ttl));
      new Thread(second).start();
      Thread.sleep(7000);
      holder.close();
      System.out.println(first + " " + second.get() + " " + secondStartMs + " " + client.getLong("merchant"));
    }
  }

  private static String makePayment(ProbeKvClient client, String prefix, Duration ttl) {
    try {
      return client.runTransaction(TransactionOptions.DEFAULT.withIdempotent(true).withRecordTtl(ttl), txn -> {
        txn.getForUpdate(prefix + "customer");
        txn.getForUpdate(prefix + "merchant");
        if (txn.getForUpdate(prefix + "payment") != null) {
          return "ALREADY_PAID";
        }
        txn.put(prefix + "payment", new byte[] {1}, ttl);
        txn.add(prefix + "customer", -10);
        txn.add(prefix + "merchant", 10);
        return "PAID";
      });
    } catch (ProbeKvException e) {
      return e.getCode().name();
    }
  }
}
