import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;

/** Keeps scans open, with one page of 100 keys a second each. Arguments: addresses, scans, seconds. */
public class OpenScans {
  public static void main(String[] args) throws InterruptedException {
    ProbeKvClient client = ProbeKvClient.connect(args[0]);
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      new Thread(() -> runScan(client)).start();
    }
    Thread.sleep(1000 * Long.parseLong(args[2]));
    System.exit(0);
  }

  private static void runScan(ProbeKvClient client) {
    var transaction = client.beginTransaction(TransactionOptions.READ_ONLY);
    for (byte[] cursor = {}; cursor != null; ) {
      cursor = transaction.scanPage(Key.of(""), cursor, 100).nextCursor();
      java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
    }
  }
}
