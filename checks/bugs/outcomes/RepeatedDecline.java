import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;

/** Arguments: addresses, top-up. Prints the outcomes of a payment before and after the top-up. */
public class RepeatedDecline {
  public static void main(String[] args) {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      String firstOutcome = makePayment(client);
      client.runTransactionWithoutResult(txn -> txn.add("customer", Long.parseLong(args[1])));
      System.out.println(firstOutcome + " " + makePayment(client));
    }
  }

  private static String makePayment(ProbeKvClient client) {
    try {
      client.runIdempotentWithoutResult(
          "payment",
          txn -> {
            txn.add("customer", -500, 0);
            txn.add("merchant", 500);
          });
      return "OK";
    } catch (ProbeKvException e) {
      return e.getCode().name();
    }
  }
}
