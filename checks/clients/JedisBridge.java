import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** The bridge to Jedis. bridge.py describes the protocol. */
public final class JedisBridge {
  private JedisBridge() {}

  public static void main(String[] args) {
    Map<String, RedisClient> clients = new HashMap<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .map(line -> line.split(" ", 4))
        .forEach(
            fields -> {
              RedisClient client =
                  clients.computeIfAbsent(
                      fields[1],
                      unused -> RedisClient.create("127.0.0.1", Integer.parseInt(fields[2])));
              threads.execute(
                  () -> System.out.println(fields[0] + " " + handleRequest(client, fields)));
            });
    threads.shutdown();
  }

  private static String handleRequest(RedisClient client, String[] fields) {
    if (fields.length == 3) {
      client.close();
      return "REPLY";
    }
    try {
      return "REPLY " + formatReply(runCommands(client, fields[3].split(" ; ")));
    } catch (JedisDataException e) {
      return "ERROR " + e.getMessage();
    } catch (JedisException e) {
      return "DISCONNECTED";
    }
  }

  /** Returns the last reply. */
  private static Object runCommands(RedisClient client, String[] commands) {
    if (commands.length == 1) {
      return client.executeCommand(parseCommand(commands[0]));
    }
    try (Pipeline pipeline = client.pipelined()) {
      List<Response<Object>> responses =
          Arrays.stream(commands).map(text -> pipeline.sendCommand(parseCommand(text))).toList();
      pipeline.sync();
      return responses.stream().map(Response::get).toList().get(commands.length - 1);
    }
  }

  private static CommandArguments parseCommand(String text) {
    List<String> words = List.of(text.split(" "));
    return new CommandArguments(() -> words.get(0).getBytes(StandardCharsets.UTF_8))
        .addObjects(words.subList(1, words.size()));
  }

  private static String formatReply(Object reply) {
    if (reply instanceof List<?> list) {
      return list.stream().map(JedisBridge::formatReply).collect(Collectors.joining(" "));
    }
    return reply instanceof byte[] bytes
        ? new String(bytes, StandardCharsets.UTF_8)
        : String.valueOf(reply);
  }
}
