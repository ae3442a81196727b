import io.probekv.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Closes clients while threads call them, until a call does not return. Prints that thread's frames in the client. */
public class CloseRace {
  private static final int THREAD_COUNT = 64;

  public static void main(String[] args) throws Exception {
    boolean isControl = Boolean.parseBoolean(args[1]);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    int closeCount = 0;
    while (System.nanoTime() < deadlineNanos) {
      ProbeKvClient client = ProbeKvClient.connect(args[0], ClientOptions.DEFAULT.withThreadCount(8));
      AtomicBoolean isStopped = new AtomicBoolean();
      List<Thread> threads = new ArrayList<>();
      for (int index = 0; index < THREAD_COUNT; index++) {
        threads.add(new Thread(() -> readUntilStopped(client, isStopped)));
      }
      threads.forEach(Thread::start);
      if (!isControl) {
        client.close();
      }
      isStopped.set(true);
      closeCount++;
      for (Thread thread : threads) {
        thread.join(15_000);
        if (thread.isAlive()) {
          System.out.println("RESULT blocked 15 s after close " + closeCount + ": " + thread.getState() + " at "
              + Arrays.stream(thread.getStackTrace()).filter(frame -> frame.getClassName().startsWith("io.probekv")).toList());
          return;
        }
      }
      client.close();
    }
    System.out.println("RESULT all calls returned in " + closeCount + " closes");
  }

  private static void readUntilStopped(ProbeKvClient client, AtomicBoolean isStopped) {
    while (!isStopped.get()) {
      try {
        client.get("balance");
      } catch (ProbeKvException e) {
        // A closed client must fail the call.
      }
    }
  }
}
