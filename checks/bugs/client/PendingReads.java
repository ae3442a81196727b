import io.probekv.client.*;
import io.probekv.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads many keys in one transaction, while another holds their locks for 12 s. */
public class PendingReads {
  public static void main(String[] args) throws Exception {
    boolean usesGetAll = args[1].equals("getAll");
    List<Key> keys = IntStream.range(0, Integer.parseInt(args[2])).mapToObj(index -> Key.of(args[3] + index)).toList();
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20))
        .withAbortListener(abort -> System.out.println("failed attempt: " + abort.getMessage()));
    try (ProbeKvClient client = ProbeKvClient.connect(args[0]); ProbeKvClient holderClient = ProbeKvClient.connect(args[0])) {
      Transaction holder = holderClient.beginTransaction();
      holder.getAllForUpdate(keys);
      System.out.println("LOCKED");
      CompletableFuture<?> call = usesGetAll
          ? client.runTransactionAsync(options, transaction -> transaction.getAll(keys))
          : client.runTransactionAsync(options, transaction ->
              CompletableFuture.allOf(keys.stream().map(transaction::get).toArray(CompletableFuture[]::new)));
      Thread.sleep(12_000);
      holder.close();
      System.out.println("RESULT " + call.handle((unused, failure) -> failure == null ? "OK" : failure.getMessage()).join());
    }
  }
}
