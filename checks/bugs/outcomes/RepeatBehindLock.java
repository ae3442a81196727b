import io.probekv.client.*;
import java.time.Duration;
import java.util.concurrent.*;

/** Argument: addresses. Prints the second copy's outcome and start, and the balance. */
public class RepeatBehindLock {
  public static void main(String[] args) throws Exception {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      for (int index = 0; index < 20; index++) {
        makePayment(client, "warm-up:" + index);
      }
      long startNanos = System.nanoTime();
      String first = makePayment(client, "{m}:");
      var holder = client.beginTransaction();
      holder.getForUpdate("{m}:merchant");
      long secondStartMs = (System.nanoTime() - startNanos) / 1_000_000;
      FutureTask<String> second = new FutureTask<>(() -> makePayment(client, "{m}:"));
      new Thread(second).start();
      Thread.sleep(7500);
      holder.close();
      System.out.println(first + " " + second.get() + " " + secondStartMs + " " + client.getLong("{m}:merchant"));
    }
  }

  private static String makePayment(ProbeKvClient client, String prefix) {
    try {
      client.execute(prefix + "payment", TransactionOptions.DEFAULT.withRecordTtl(Duration.ofSeconds(6)),
          new Operations().add(prefix + "merchant", 10));
      return "OK";
    } catch (ProbeKvException e) {
      return e.getCode().name();
    }
  }
}
