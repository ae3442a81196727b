import io.probekv.client.*;
import io.probekv.protocol.*;
import java.util.*;

/** Commits three values of 1 MiB with write, and then with execute. Prints each result. */
public class SlowUpload {
  public static void main(String[] args) {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      List<Write> writes = new ArrayList<>();
      Operations operations = new Operations();
      for (int index = 0; index < 3; index++) {
        writes.add(new Write.Put(Key.of("document:" + index), new byte[1 << 20], 0));
        operations.put("document:" + index, new byte[1 << 20]);
      }
      printResult("write", () -> client.write(writes));
      printResult("execute", () -> client.execute("payment", operations));
    }
  }

  private static void printResult(String name, Runnable call) {
    long startNanos = System.nanoTime();
    String outcome = "OK";
    try {
      call.run();
    } catch (ProbeKvException e) {
      outcome = e.getMessage();
    }
    System.out.printf("%s: %s (%d ms)%n", name, outcome, (System.nanoTime() - startNanos) / 1_000_000);
  }
}
