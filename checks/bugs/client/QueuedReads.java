import io.probekv.client.*;
import io.probekv.protocol.Key;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** Arguments: addresses, get or getAll, transaction count, key count, key prefix. A holder keeps the keys locked for 6 s. */
public class QueuedReads {
  public static void main(String[] args) throws Exception {
    boolean usesGetAll = args[1].equals("getAll");
    List<Key> keys = IntStream.range(0, Integer.parseInt(args[3])).mapToObj(index -> Key.of(args[4] + index)).toList();
    Map<String, Integer> abortCounts = new ConcurrentHashMap<>();
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30))
        .withAbortListener(abort -> abortCounts.merge(abort.getMessage().replaceAll("\\d+", "N"), 1, Integer::sum));
    try (ProbeKvClient client = ProbeKvClient.connect(args[0]); ProbeKvClient holderClient = ProbeKvClient.connect(args[0])) {
      java.util.function.Supplier<CompletableFuture<?>> startReader = () -> usesGetAll
          ? client.runTransactionAsync(options, transaction -> transaction.getAll(keys))
          : client.runTransactionAsync(options, transaction ->
              CompletableFuture.allOf(keys.stream().map(transaction::get).toArray(CompletableFuture[]::new)));
      for (int index = 0; index < 300; index++) {
        startReader.get().join();
      }
      System.out.println("WARM");
      System.in.read();
      Transaction holder = holderClient.beginTransaction();
      holder.getAllForUpdate(keys);
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(args[2]); index++) {
        calls.add(startReader.get());
      }
      Thread.sleep(6_000);
      String holderOutcome = "OK";
      try {
        holder.put(keys.get(0), new byte[] {1});
        holder.commit();
      } catch (RuntimeException failure) {
        holderOutcome = failure.getMessage();
      }
      System.out.println("HOLDER " + holderOutcome);
      Map<String, Integer> outcomes = new TreeMap<>();
      calls.forEach(call -> outcomes.merge(call.handle((unused, failure) -> failure == null ? "OK" : failure.getMessage().replaceAll("\\d+", "N")).join(), 1, Integer::sum));
      System.out.println("RESULT " + outcomes + ", failed attempts " + abortCounts);
    }
  }
}
