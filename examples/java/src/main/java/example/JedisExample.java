package example;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Transfers and a deadlock with Jedis's default pool. The argument is a RESP port's HOST:PORT. */
public final class JedisExample {
  private static final String SOURCE = "example:jedis:source";
  private static final String TARGET = "example:jedis:target";
  private static final String UNKNOWN = "OUTCOME_UNKNOWN";
  private static final Set<String> RETRYABLE_CODES =
      Set.of("DEADLOCK", "LOCK_TIMEOUT", "ABORTED", "UNAVAILABLE", "OVERLOADED");
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final RedisClient client;

  private JedisExample(RedisClient client) {
    this.client = client;
  }

  public static void main(String[] args) throws InterruptedException {
    if (args.length != 1) {
      throw new IllegalArgumentException("usage: JedisExample HOST:PORT");
    }
    try (RedisClient client = RedisClient.create(HostAndPort.from(args[0]))) {
      new JedisExample(client).runExample();
    }
  }

  private void runExample() throws InterruptedException {
    client.mset(SOURCE, "100", TARGET, "0");

    String paymentKey = createPaymentKey();
    transferInOneRequest(paymentKey, 30);
    transferInOneRequest(paymentKey, 30);
    printBalances("after a transfer and its resend");

    System.out.println("transfer of 50: " + transferAfterReading(createPaymentKey(), 50));
    System.out.println("transfer of 50: " + transferAfterReading(createPaymentKey(), 50));
    printBalances("after both");

    String first = beginTransaction("GETFORUPDATE", SOURCE).get(0);
    String second = beginTransaction("GETFORUPDATE", TARGET).get(0);
    CompletableFuture<String> firstOutcome =
        CompletableFuture.supplyAsync(() -> lockAndCommit(first, TARGET));
    Stream<String> outcomes = Stream.of(lockAndCommit(second, SOURCE), firstOutcome.join());
    System.out.println("deadlock victims: " + outcomes.filter("DEADLOCK"::equals).count());
  }

  /** Applies once per {@code paymentKey}, however often it is sent. */
  private void transferInOneRequest(String paymentKey, long amount) {
    runCommand(
        "TXN.EXEC", paymentKey, "EX", 86400, "ADDMIN", SOURCE, -amount, 0, "ADD", TARGET, amount);
  }

  /** Returns "OK", "DECLINED" or an error code. {@code paymentKey} makes every retry safe. */
  private String transferAfterReading(String paymentKey, long amount) throws InterruptedException {
    boolean isUnknown = false;
    for (int attemptIndex = 0; ; attemptIndex++) {
      try {
        return attemptTransfer(paymentKey, amount);
      } catch (JedisException e) {
        String code = getCode(e);
        if (code.equals("DUPLICATE")) {
          return "OK";
        }
        if (code.equals("CONDITION_FAILED")) {
          // An earlier attempt has stored the decline.
          return "DECLINED";
        }
        isUnknown |= code.equals(UNKNOWN);
        boolean mayRetry = code.equals(UNKNOWN) || RETRYABLE_CODES.contains(code);
        if (!mayRetry || attemptIndex + 1 == MAX_ATTEMPT_COUNT) {
          return isUnknown ? UNKNOWN : code;
        }
        Thread.sleep(10L << attemptIndex);
      }
    }
  }

  private String attemptTransfer(String paymentKey, long amount) {
    // With the digest, DUPLICATE means that this transfer has committed, not another one.
    String digest = SOURCE + " " + TARGET + " " + amount;
    List<String> reply =
        beginTransaction(
            "IDEMPOTENCY", paymentKey, "EX", 86400, "DIGEST", digest, "GETFORUPDATE", SOURCE, TARGET);
    String token = reply.get(0);
    try {
      long source = Long.parseLong(reply.get(1));
      long target = Long.parseLong(reply.get(2));
      if (source < amount) {
        // Unlike TXN.ROLLBACK, this fails unless the reads were valid, and it is final.
        runCommand("TXN.DECLINE", token);
        return "DECLINED";
      }
      runCommand(
          "TXN.COMMIT", token, "SET", SOURCE, source - amount, "SET", TARGET, target + amount);
      return "OK";
    } catch (RuntimeException e) {
      try {
        runCommand("TXN.ROLLBACK", token);
      } catch (JedisException rollbackError) {
        e.addSuppressed(rollbackError);
      }
      throw e;
    }
  }

  private String lockAndCommit(String token, String key) {
    try {
      runCommand("TXN.GETFORUPDATE", token, key);
      runCommand("TXN.COMMIT", token);
      return "OK";
    } catch (JedisException e) {
      return getCode(e);
    }
  }

  /** Returns the token, and then the values. */
  private List<String> beginTransaction(Object... arguments) {
    return ((List<?>) runCommand("TXN.BEGIN", arguments))
        .stream().map(value -> new String((byte[]) value, StandardCharsets.UTF_8)).toList();
  }

  private Object runCommand(String name, Object... arguments) {
    return client.sendCommand(
        () -> name.getBytes(StandardCharsets.UTF_8),
        Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
  }

  private void printBalances(String title) {
    System.out.println(title + ": " + String.join(" ", client.mget(SOURCE, TARGET)));
  }

  private static String createPaymentKey() {
    return "example:jedis:payment:" + UUID.randomUUID();
  }

  /** Returns the first word of an error reply. Without a reply, the outcome is unknown. */
  private static String getCode(JedisException error) {
    return error instanceof JedisDataException ? error.getMessage().split(" ", 2)[0] : UNKNOWN;
  }
}
