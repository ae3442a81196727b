import static java.nio.charset.StandardCharsets.UTF_8;

import io.probekv.client.*;
import java.io.*;
import java.net.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Executes the workload's RESP commands with the Java client, so that one recorder covers both
 * interfaces. Takes the cluster's addresses, and prints its own loopback port.
 */
public final class ClientBridge {
  // Shorter than the recorder's reply timeout, so that no call outlives its recorded attempt.
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20));

  private static final class DeclinedException extends RuntimeException {
    DeclinedException(String total) {
      super(total);
    }
  }

  public static void main(String[] arguments) throws IOException {
    try (var client = ProbeKvClient.connect(arguments[0]);
        var listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress())) {
      System.out.println(listener.getLocalPort());
      while (true) {
        Socket socket = listener.accept();
        new Thread(() -> serveConnection(client, socket)).start();
      }
    }
  }

  private static void serveConnection(ProbeKvClient client, Socket socket) {
    try (socket) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String header; (header = input.readLine()) != null; ) {
        Deque<String> words = new ArrayDeque<>();
        for (int i = Integer.parseInt(header.substring(1)); i > 0; i--) {
          input.readLine();
          words.add(input.readLine());
        }
        socket.getOutputStream().write((executeCommand(client, words) + "\r\n").getBytes(UTF_8));
      }
    } catch (IOException e) {
      System.err.println("The recorder's connection failed: " + e);
    }
  }

  private static String executeCommand(ProbeKvClient client, Deque<String> words) {
    try {
      return switch (words.pop()) {
        case "TXN.EXEC" -> executeAdds(client, words);
        case "SETTLE" -> settleCounters(client, words);
        case "TXN.OUTCOME" -> {
          var outcome = client.getOutcome(words.pop());
          yield outcome == null ? "$-1" : "+" + outcome;
        }
        default -> "-ERR unknown command";
      };
    } catch (DeclinedException e) {
      return "+DECLINED " + e.getMessage();
    } catch (ProbeKvException e) {
      return "-" + e.getCode() + " " + e.getMessage().replace('\n', ' ');
    }
  }

  private static String executeAdds(ProbeKvClient client, Deque<String> words) {
    String requestKey = words.pop();
    var operations = new Operations();
    while (!words.isEmpty()) {
      boolean hasFloor = words.pop().equals("ADDMIN");
      String key = words.pop();
      long delta = Long.parseLong(words.pop());
      operations =
          hasFloor
              ? operations.add(key, delta, Long.parseLong(words.pop()))
              : operations.add(key, delta);
    }
    client.execute(requestKey, OPTIONS, operations);
    return "+OK";
  }

  /** The words are: request key, digest, hold time in ms, minimum total, payee, counters. */
  private static String settleCounters(ProbeKvClient client, Deque<String> words) {
    String requestKey = words.pop();
    var options = OPTIONS.withRequestDigest(words.pop().getBytes(UTF_8));
    long holdMs = Long.parseLong(words.pop());
    long minTotal = Long.parseLong(words.pop());
    String payee = words.pop();
    client.runIdempotentWithoutResult(
        requestKey,
        options,
        transaction -> {
          long total = words.stream().mapToLong(transaction::getLongForUpdate).sum();
          LockSupport.parkNanos(holdMs * 1_000_000);
          if (total < minTotal && total % 2 == 0) {
            transaction.decline(Long.toString(total));
          } else if (total < minTotal) {
            throw new DeclinedException(Long.toString(total));
          }
          words.forEach(counter -> transaction.putLong(counter, 0));
          transaction.add(payee, total);
        });
    return "+OK";
  }
}
