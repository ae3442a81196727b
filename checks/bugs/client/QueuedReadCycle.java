import io.probekv.client.*;
import io.probekv.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Forms a cycle of two transactions through the last of one transaction's parallel reads. */
public class QueuedReadCycle {
  static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT.withLockTimeout(Duration.ofSeconds(60));

  static String describeOutcome(Object unused, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause == null ? "OK" : ((ProbeKvException) cause).getCode().name();
  }

  /** Leaves {@code count} transactions with 250 parallel reads each behind one holder. */
  static void startBlockedReaders(ProbeKvClient client, int count) throws Exception {
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < 250; index++) keys.add(Key.of("held:" + index));
    AsyncTransaction holder = client.beginAsyncTransaction(OPTIONS);
    holder.getAllForUpdate(keys).join();
    List<AsyncTransaction> readers = new ArrayList<>();
    List<CompletableFuture<?>> firstReads = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      readers.add(client.beginAsyncTransaction(OPTIONS));
      firstReads.add(readers.get(index).getForUpdate("{payer}:reader:" + index));
    }
    firstReads.forEach(CompletableFuture::join);
    for (AsyncTransaction reader : readers) {
      keys.forEach(reader::get);
      Thread.sleep(10);
    }
    Thread.sleep(1500);
  }

  public static void main(String[] args) throws Exception {
    int readerCount = Integer.parseInt(args[1]), readCount = Integer.parseInt(args[2]);
    String mode = args.length > 3 ? args[3] : "free";
    try (ProbeKvClient client = ProbeKvClient.connect(args[0]); ProbeKvClient otherClient = ProbeKvClient.connect(args[0])) {
      startBlockedReaders(otherClient, readerCount);
      long[] durationsMs = new long[3];
      for (int round = 0; round < durationsMs.length; round++) {
        String payer = "{payer}:" + round, payee = "payee:" + round;
        AsyncTransaction batch = client.beginAsyncTransaction(OPTIONS), transfer = client.beginAsyncTransaction(OPTIONS);
        batch.getForUpdate(payer).join();
        transfer.getForUpdate(mode.equals("late") ? "other:" + round : payee).join();
        for (int index = 0; index < readCount; index++) batch.get(mode.equals("free") ? "free:" + round + ":" + index : "held:" + index);
        CompletableFuture<String> batchRead = batch.getForUpdate(payee).handle(QueuedReadCycle::describeOutcome);
        if (mode.equals("late")) {
          Thread.sleep(400);
          transfer.getForUpdate(payee).join();
        }
        long startNanos = System.nanoTime();
        CompletableFuture<String> transferRead = transfer.getForUpdate(payer).handle(QueuedReadCycle::describeOutcome);
        CompletableFuture.anyOf(batchRead, transferRead).join();
        durationsMs[round] = (System.nanoTime() - startNanos) / 1_000_000;
        Thread.sleep(300);
        System.out.println("round " + round + ": " + durationsMs[round] + " ms, batch " + batchRead.getNow("pending") + ", transfer " + transferRead.getNow("pending"));
        batch.close();
        transfer.close();
      }
      Arrays.sort(durationsMs);
      System.out.println("RESULT " + durationsMs[1]);
    }
  }
}
