import io.probekv.client.*;
import io.probekv.protocol.*;
import java.util.*;
import java.util.concurrent.*;

/** Runs a bounded batch of transactions with two reads each, and counts the calls' outcomes. */
public class ParallelReads {
  public static void main(String[] args) throws Exception {
    boolean isParallel = args[1].equals("parallel");
    int concurrency = Integer.parseInt(args[2]);
    Map<String, Integer> countsByOutcome = new ConcurrentHashMap<>();
    Map<String, Integer> countsByAbortCode = new ConcurrentHashMap<>();
    TransactionOptions options = TransactionOptions.DEFAULT.withBoundedConcurrency(true)
        .withAbortListener(abort -> countsByAbortCode.merge(abort.getCode().name(), 1, Integer::sum));
    Semaphore permits = new Semaphore(concurrency);
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      long deadlineNanos = System.nanoTime() + 20_000_000_000L;
      for (int index = 0; System.nanoTime() < deadlineNanos; index++) {
        String payer = "{customer:" + index + "}:balance";
        String payee = "{merchant:" + index + "}:balance";
        permits.acquire();
        client.runTransactionAsync(options, transaction -> {
          CompletableFuture<Long> first = transaction.getLongForUpdate(payer);
          CompletableFuture<?> reads = isParallel
              ? CompletableFuture.allOf(first, transaction.getLongForUpdate(payee))
              : first.thenCompose(unused -> transaction.getLongForUpdate(payee));
          return reads.thenRun(() -> {
            transaction.putLong(payer, -1);
            transaction.putLong(payee, 1);
          });
        }).whenComplete((unused, failure) -> {
          countsByOutcome.merge(failure == null ? "OK" : failure.getMessage(), 1, Integer::sum);
          permits.release();
        });
      }
      permits.acquire(concurrency);
    }
    countsByOutcome.forEach((outcome, count) -> System.out.println(count + " calls: " + outcome));
    System.out.println("failed attempts: " + countsByAbortCode);
    int timeoutCount = countsByOutcome.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("TXN_TIMEOUT")).mapToInt(Map.Entry::getValue).sum();
    System.out.println("RESULT " + timeoutCount + " " + countsByAbortCode.getOrDefault("OVERLOADED", 0));
  }
}
