import io.probekv.client.*;
import java.time.Duration;

/** Arguments: addresses. Prints the outcomes of a payment behind a lock, and of its repeats after the lock's release. */
public class KeptAge {
  public static void main(String[] args) throws Exception {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      TransactionOptions options = TransactionOptions.DEFAULT
          .withRecordTtl(Duration.ofSeconds(10)).withLockTimeout(Duration.ofSeconds(1)).withMaxAttempts(1);
      long age = 0;
      for (int attempt = 0; attempt < 9; attempt++) {
        long startNanos = System.nanoTime();
        try {
          client.execute("payment", options.withAge(age), new Operations().add("customer", -10).add("merchant", 10));
          System.out.println("OK");
          return;
        } catch (ProbeKvException e) {
          System.out.println(e.getCode());
          age = age == 0 ? e.getAge() : age;
        }
        Thread.sleep(Math.max(0, 1000 - (System.nanoTime() - startNanos) / 1_000_000));
      }
    }
  }
}
