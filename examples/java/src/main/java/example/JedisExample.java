package example;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** A transfer, a deadlock and a dropped connection. The argument is a RESP port's HOST:PORT. */
public final class JedisExample {
  private static final String SOURCE = "example:jedis:source";
  private static final String TARGET = "example:jedis:target";

  private JedisExample() {}

  public static void main(String[] args) {
    if (args.length != 1) {
      throw new IllegalArgumentException("usage: JedisExample HOST:PORT");
    }
    // A transaction belongs to one connection, so use Jedis objects and not a pooled client.
    try (Jedis first = new Jedis(HostAndPort.from(args[0]));
        Jedis second = new Jedis(HostAndPort.from(args[0]))) {
      transferFunds(first);
      createDeadlock(first, second);
      dropConnection(first);
    }
  }

  private static void transferFunds(Jedis connection) {
    connection.mset(SOURCE, "100", TARGET, "0");
    runCommand(connection, "TXN.BEGIN");
    runCommand(connection, "TXN.ADD", SOURCE, "-30", "MIN", "0");
    runCommand(connection, "TXN.ADD", TARGET, "30");
    runCommand(connection, "TXN.COMMIT");
    System.out.println("after transfer: " + String.join(" ", connection.mget(SOURCE, TARGET)));
  }

  private static void createDeadlock(Jedis first, Jedis second) {
    runCommand(first, "TXN.BEGIN");
    runCommand(first, "TXN.GETFORUPDATE", SOURCE);
    runCommand(second, "TXN.BEGIN");
    runCommand(second, "TXN.GETFORUPDATE", TARGET);
    CompletableFuture<String> firstOutcome =
        CompletableFuture.supplyAsync(() -> lockAndCommit(first, TARGET));
    Stream<String> outcomes = Stream.of(lockAndCommit(second, SOURCE), firstOutcome.join());
    System.out.println("deadlock victims: " + outcomes.filter("DEADLOCK"::equals).count());
  }

  private static String lockAndCommit(Jedis connection, String key) {
    runCommand(connection, "TXN.GETFORUPDATE", key);
    // TXN.COMMIT repeats any earlier error, so its reply is the transaction's outcome.
    return runCommand(connection, "TXN.COMMIT");
  }

  private static void dropConnection(Jedis connection) {
    runCommand(connection, "TXN.BEGIN");
    runCommand(connection, "TXN.SET", SOURCE, "0");
    connection.disconnect();
    // Jedis reconnects silently. The second half of the transfer is refused.
    runCommand(connection, "TXN.SET", TARGET, "100");
    System.out.println("commit after reconnect: " + runCommand(connection, "TXN.COMMIT"));
    System.out.println(
        "after dropped connection: " + String.join(" ", connection.mget(SOURCE, TARGET)));
  }

  /** Returns "OK", or the error code, which is the first word of an error reply. */
  private static String runCommand(Jedis connection, String name, String... arguments) {
    try {
      connection.sendCommand(() -> name.getBytes(StandardCharsets.UTF_8), arguments);
      return "OK";
    } catch (JedisDataException e) {
      return e.getMessage().split(" ", 2)[0];
    }
  }
}
