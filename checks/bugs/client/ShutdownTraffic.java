import io.probekv.client.*;
import java.util.*;

/** Runs short transactions on free keys until a line arrives on stdin. Prints the count and time span of the failures. */
public class ShutdownTraffic {
  public static void main(String[] args) throws Exception {
    Map<String, Integer> countsByOutcome = new TreeMap<>();
    LongSummaryStatistics failureTimesMs = new LongSummaryStatistics();
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      for (int index = 0; System.in.available() == 0; index++) {
        String outcome = "OK";
        try (Transaction transaction = client.beginTransaction()) {
          transaction.getForUpdate("free:" + index);
          transaction.put("free:" + index, new byte[1]);
          transaction.commit();
        } catch (ProbeKvException e) {
          outcome = e.getMessage();
          if (outcome.contains("is shutting down")) {
            failureTimesMs.accept(System.nanoTime() / 1_000_000);
          }
        }
        countsByOutcome.merge(outcome, 1, Integer::sum);
        if (index == 150) {
          System.out.println("READY");
        }
        Thread.sleep(5);
      }
    }
    System.out.println(countsByOutcome);
    long count = failureTimesMs.getCount();
    System.out.println("RESULT " + count + " " + (count == 0 ? 0 : failureTimesMs.getMax() - failureTimesMs.getMin()));
  }
}
