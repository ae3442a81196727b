import io.probekv.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * In each client, lets a commit wait 12 s for a lock, beside an unrelated open transaction. There are
 * many clients because a map refresh, which goes to a random server, can keep the connection open.
 */
public class LongFailoverTimeout {
  private static final int CLIENT_COUNT = 80;

  public static void main(String[] args) throws Exception {
    ClientOptions options = ClientOptions.DEFAULT.withThreadCount(1)
        .withFailoverTimeout(Duration.ofSeconds(Long.parseLong(args[1])));
    ExecutorService threads = Executors.newCachedThreadPool();
    try (ProbeKvClient holderClient = ProbeKvClient.connect(args[0])) {
      List<Future<String>> results = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        String tag = "{customer:" + index + "}";
        results.add(threads.submit(() -> runClient(holderClient, args[0], options, tag)));
      }
      Map<String, Integer> countsByOutcomes = new TreeMap<>();
      for (Future<String> result : results) {
        countsByOutcomes.merge(result.get(), 1, Integer::sum);
      }
      countsByOutcomes.forEach((outcomes, count) -> System.out.println(count + " clients: " + outcomes));
      countsByOutcomes.keySet().removeIf(outcomes -> !outcomes.contains("no reply for"));
      System.out.println("RESULT " + countsByOutcomes.values().stream().mapToInt(count -> count).sum());
    }
    threads.shutdown();
  }

  private static String runClient(ProbeKvClient holderClient, String addresses, ClientOptions options, String tag) {
    try (ProbeKvClient client = ProbeKvClient.connect(addresses, options)) {
      holderClient.beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(12)))
          .getForUpdate(tag + ":balance");
      client.get(tag + ":address"); // Learns the leader, so that both transactions use one connection.
      Transaction unrelated = client.beginTransaction();
      unrelated.getForUpdate(tag + ":address");
      String waiterOutcome = getOutcome(() -> client.runTransactionWithoutResult(
          TransactionOptions.DEFAULT.withLockTimeout(Duration.ofSeconds(20)),
          transaction -> transaction.add(tag + ":balance", 500)));
      return "waiter: " + waiterOutcome + " | unrelated: " + getOutcome(unrelated::commit);
    }
  }

  private static String getOutcome(Runnable call) {
    try {
      call.run();
      return "OK";
    } catch (ProbeKvException failure) {
      return failure.getMessage();
    }
  }
}
