import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One long-lived client of loss-history.py, which prints a line for each call. Its arguments are
 * the addresses, its name, the hash tags, and the credits a second to the hot counter.
 */
public class LossClient {
  public static void main(String[] arguments) throws Exception {
    ProbeKvClient client = ProbeKvClient.connect(arguments[0]);
    String[] tags = arguments[2].split(",");
    for (int index = 0; index < 3; index++) {
      String prefix = arguments[1] + "." + index + ".";
      new Thread(() -> runCalls(client, prefix, tags)).start();
    }
    int batchSize = Integer.parseInt(arguments[3]) / 50;
    Semaphore permits = new Semaphore(200);
    for (long sequence = 0; ; Thread.sleep(20)) {
      for (int index = 0; index < batchSize && permits.tryAcquire(); index++) {
        String tag = chooseTag(tags);
        Operations operations = new Operations().add("{hot}:total", 1).add(tag + ":credits", 1);
        client
            .executeAsync("credit:" + tag + arguments[1] + sequence++, operations)
            .whenComplete((result, error) -> permits.release());
      }
    }
  }

  private static String chooseTag(String[] tags) {
    return tags[ThreadLocalRandom.current().nextInt(tags.length)];
  }

  private static void runCalls(ProbeKvClient client, String prefix, String[] tags) {
    for (long sequence = 0; ; sequence++) {
      String id = prefix + sequence;
      String first = chooseTag(tags);
      String second = chooseTag(tags);
      if (first.equals(second)) {
        continue;
      }
      String outcome = "OK";
      long value = -1;
      boolean isRead = sequence % 3 == 0;
      System.out.println("START " + id + " " + System.nanoTime() + " " + first + (isRead ? "" : " " + second));
      try {
        Thread.sleep(20);
        if (isRead) {
          value = client.getLong("r:" + first + ":count");
        } else {
          client.execute(
              "record:" + first + id,
              new Operations()
                  .add("r:" + first + ":count", 1)
                  .put("r:" + first + ":" + id, "1")
                  .add("r:" + second + ":count", 1)
                  .put("r:" + second + ":" + id, "1"));
        }
      } catch (ProbeKvException error) {
        outcome = error.getCode().name();
        System.err.println(id + " " + error.getMessage());
      } catch (InterruptedException error) {
        return;
      }
      System.out.println("END " + id + " " + System.nanoTime() + " " + outcome + " " + value);
    }
  }
}
