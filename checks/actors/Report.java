import io.probekv.client.ProbeKvException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts events, and prints the first violations of each rule. */
final class Report {
  private static final Map<String, LongAdder> COUNTS = new ConcurrentHashMap<>();

  static LongAdder addCount(String name, long amount) {
    LongAdder count = COUNTS.computeIfAbsent(name, unused -> new LongAdder());
    count.add(amount);
    return count;
  }

  static void addViolation(String rule, String description) {
    if (addCount("VIOLATION " + rule, 1).sum() <= 5) {
      System.out.println("VIOLATION " + rule + ": " + description);
    }
  }

  /** Returns the store's error within {@code error}. Any other exception is a violation, and gives null. */
  static ProbeKvException countError(String operation, Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (!(cause instanceof ProbeKvException failure)) {
      addViolation("EXCEPTION", operation + ": " + cause + " at " + cause.getStackTrace()[0]);
      return null;
    }
    if (addCount(operation + " " + failure.getCode(), 1).sum() <= 2) {
      System.out.println("error of " + operation + ": " + failure.getMessage());
    }
    return failure;
  }

  static String formatCounts() {
    return new TreeMap<>(COUNTS).toString();
  }
}
