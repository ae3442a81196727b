import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Runs 16 full scans and a bulk load on 8 threads. Arguments: addresses, credentials, seconds. */
public class BatchLoad {
  public static void main(String[] args) throws InterruptedException {
    ProbeKvClient client =
        ProbeKvClient.connect(args[0], ClientOptions.DEFAULT.withCredentials(Path.of(args[1])));
    LongAdder scanned = new LongAdder();
    LongAdder loaded = new LongAdder();
    LongAdder failures = new LongAdder();
    Runnable scan =
        () ->
            client.runTransactionWithoutResult(
                TransactionOptions.READ_ONLY, txn -> txn.scan("", entry -> scanned.increment()));
    Runnable load =
        () -> {
          ThreadLocalRandom random = ThreadLocalRandom.current();
          List<Write> writes = new ArrayList<>();
          for (int i = 0; i < 1000; i++) {
            byte[] value = new byte[100];
            random.nextBytes(value);
            writes.add(new Write.Put(Key.of("import:" + random.nextLong()), value, 0));
          }
          client.write(writes);
          loaded.add(writes.size());
        };
    for (int i = 0; i < 24; i++) {
      Runnable task = i < 16 ? scan : load;
      new Thread(
              () -> {
                while (true) {
                  try {
                    task.run();
                  } catch (ProbeKvException e) {
                    failures.increment();
                  }
                }
              })
          .start();
    }
    int seconds = Integer.parseInt(args[2]);
    Thread.sleep(seconds * 1000L);
    System.out.printf(
        "scanned %d keys/s, loaded %d keys/s, %d failures%n",
        scanned.sum() / seconds, loaded.sum() / seconds, failures.sum());
    Runtime.getRuntime().halt(0);
  }
}
