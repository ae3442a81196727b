import static java.nio.charset.StandardCharsets.UTF_8;

import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.time.Instant;

/**
 * Argument: addresses. Each input line is "copy form key payer payee counter amount lifetime
 * milliseconds startDeadlineNanos", and its output line is "copy code detail". It calls the
 * additions of 1.2.0 by reflection, so that it also runs with the client of 1.1.0.
 */
public class PaymentCopies {
  public static void main(String[] args) throws Exception {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      System.out.println("connected");
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ");
        new Thread(() -> System.out.println(fields[0] + " " + sendCopy(client, fields))).start();
      }
    }
  }

  private static String sendCopy(ProbeKvClient client, String[] fields) {
    String copy = fields[0], form = fields[1], key = fields[2];
    String payer = fields[3], payee = fields[4], counter = fields[5];
    long amount = Long.parseLong(fields[6]);
    try {
      TransactionOptions options = createOptions(fields[7], Long.parseLong(fields[8]));
      if (System.nanoTime() > Long.parseLong(fields[9])) {
        return "SKIPPED";
      }
      if (form.equals("execute")) {
        client.execute(
            key, options, new Operations().add(payer, -amount, 0).add(payee, amount).add(counter, 1));
        return "OK";
      }
      return "OK "
          + client.runIdempotent(
              key,
              options.withRequestDigest(key.getBytes(UTF_8)),
              transaction -> {
                if (form.equals("run-read") && transaction.getLongForUpdate(payer) < amount) {
                  invokeMethod(transaction, Transaction.class, "decline", "declined by " + copy);
                }
                transaction.add(payer, -amount, 0);
                transaction.add(payee, amount);
                transaction.add(counter, 1);
                return copy;
              });
    } catch (ProbeKvException e) {
      return e.getCode() + " " + e.getMessage().replaceFirst("^[A-Z_]+:? ", "").replace('\n', ' ');
    } catch (RuntimeException e) {
      return "EXCEPTION " + e;
    }
  }

  private static TransactionOptions createOptions(String lifetime, long milliseconds) {
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(12));
    return switch (lifetime) {
      case "PX" -> options.withRecordTtl(Duration.ofMillis(milliseconds));
      case "PXAT" ->
          (TransactionOptions)
              invokeMethod(
                  options,
                  TransactionOptions.class,
                  "withRecordExpiry",
                  Instant.ofEpochMilli(milliseconds));
      default -> options;
    };
  }

  private static Object invokeMethod(Object target, Class<?> type, String name, Object argument) {
    try {
      return type.getMethod(name, argument.getClass()).invoke(target, argument);
    } catch (InvocationTargetException e) {
      throw (RuntimeException) e.getCause();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
