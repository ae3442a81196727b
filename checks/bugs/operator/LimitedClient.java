import io.probekv.client.*;
import java.nio.file.Path;
import java.util.TreeSet;

/** Arguments: addresses, credentials. Prints what a user with the pattern {@code own*} can do. */
public class LimitedClient {
  public static void main(String[] args) {
    ClientOptions options = ClientOptions.DEFAULT.withCredentials(Path.of(args[1]));
    try (ProbeKvClient client = ProbeKvClient.connect(args[0], options)) {
      printOutcome(() -> client.get("card"));
      printOutcome(() -> client.execute("own:id", new Operations().put("card", "0")));
      printOutcome(
          () -> client.runTransaction(txn -> txn.getForUpdate("own") == txn.getForUpdate("card")));
      printOutcome(
          () ->
              client.runTransactionWithoutResult(txn -> txn.put("card", txn.getForUpdate("own"))));
      // It would wait for a lock that a denied transaction has kept.
      printOutcome(
          () ->
              client.runTransaction(
                  TransactionOptions.DEFAULT.withMaxAttempts(1), txn -> txn.getForUpdate("own")));
      TreeSet<String> keys = new TreeSet<>();
      client.runTransactionWithoutResult(
          TransactionOptions.READ_ONLY,
          txn -> txn.scan("", entry -> keys.add(entry.key().toString())));
      System.out.println(keys);
    }
  }

  private static void printOutcome(Runnable call) {
    try {
      call.run();
      System.out.println("OK");
    } catch (ProbeKvException e) {
      System.out.println(e.getCode());
    }
  }
}
