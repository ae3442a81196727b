import io.probekv.client.*;
import io.probekv.protocol.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Arguments: addresses, TTL in ms. One transaction has a get and a getForUpdate of one key pending, while the key's
 * reader waits for that transaction. Prints how many getForUpdate calls still wait after that reader has ended.
 */
public class OverdueUpgrade {
  private static final int CASE_COUNT = 6;

  public static void main(String[] args) throws Exception {
    try (ProbeKvClient client = ProbeKvClient.connect(args[0])) {
      List<AsyncTransaction> updaters = new ArrayList<>(), readers = new ArrayList<>(), laterReaders = new ArrayList<>();
      for (int i = 0; i < CASE_COUNT; i++) {
        updaters.add(client.beginAsyncTransaction());
        updaters.get(i).getForUpdate("account:" + i).get();
        laterReaders.add(client.beginAsyncTransaction());
        laterReaders.get(i).getForUpdate("order:" + i).get();
        client.write(List.of(new Write.Put(Key.of("session:" + i), new byte[] {'1'}, Long.parseLong(args[1]))));
        readers.add(client.beginAsyncTransaction());
        Objects.requireNonNull(readers.get(i).get("session:" + i).get(), "the session expired before its read");
      }
      Thread.sleep(2500);
      List<CompletableFuture<String>> upgrades = new ArrayList<>();
      for (int i = 0; i < CASE_COUNT; i++) {
        printOutcome(i + " updater get", updaters.get(i).get("session:" + i));
        Thread.sleep(50);
        upgrades.add(printOutcome(i + " updater getForUpdate", updaters.get(i).getForUpdate("session:" + i)));
        Thread.sleep(50);
        printOutcome(i + " reader", readers.get(i).get("account:" + i)).get();
        readers.get(i).close();
      }
      Thread.sleep(2500);
      long blockedCount = upgrades.stream().filter(upgrade -> !upgrade.isDone()).count();
      for (int i = 0; i < CASE_COUNT; i++) {
        if (!upgrades.get(i).isDone()) {
          printOutcome(i + " later reader", laterReaders.get(i).get("session:" + i));
          printOutcome(i + " updater get order", updaters.get(i).get("order:" + i));
          break;
        }
      }
      upgrades.forEach(CompletableFuture::join);
      System.out.println("RESULT " + blockedCount);
    }
  }

  private static CompletableFuture<String> printOutcome(String name, CompletableFuture<?> future) {
    return future.handle(
        (value, error) -> {
          String outcome = error == null ? "OK" : error.toString();
          System.out.println(name + ": " + outcome.substring(0, Math.min(130, outcome.length())));
          return outcome;
        });
  }
}
