import io.probekv.client.*;
import java.time.Duration;

/** Arguments: addresses, and whether the repeat keeps an age. Prints the outcomes of three copies of a payment, and the balance. */
public class RepeatWithAge {
  public static void main(String[] args) throws Exception {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      TransactionOptions options = TransactionOptions.DEFAULT
          .withRecordTtl(Duration.ofSeconds(120)).withLockTimeout(Duration.ofMillis(500)).withMaxAttempts(3);
      Operations payment = new Operations().add("{m}:merchant", 10);
      long age = 0;
      try (var holder = client.beginTransaction()) {
        holder.getForUpdate("{m}:merchant");
        client.execute("{m}:payment", options, payment);
        throw new IllegalStateException("the first copy has passed a lock");
      } catch (ProbeKvException e) {
        age = e.getAge();
        System.out.print(e.getCode() + " ");
      }
      // Another worker's copy commits.
      client.execute("{m}:payment", options, payment);
      System.out.print("OK ");
      try (var holder = client.beginTransaction()) {
        holder.getForUpdate("{m}:merchant");
        client.execute("{m}:payment", Boolean.parseBoolean(args[1]) ? options.withAge(age) : options, payment);
        System.out.print("OK ");
      } catch (ProbeKvException e) {
        System.out.print(e.getCode() + " ");
      }
      System.out.println(client.getLong("{m}:merchant"));
    }
  }
}
