package io.probekv.bench.history;

import io.netty.handler.ssl.JdkSslContext;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ClientOptions;
import io.probekv.client.transport.Addresses;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.IOUtils;

/** Runs requests as pipelined RESP commands through Jedis. It reconnects to a random server. */
final class RespExecutor implements RequestExecutor {
  /**
   * Shorter than some injected pauses, so that clients also disconnect in the middle of a commit.
   */
  private static final int TIMEOUT_MS = 3000;

  private static final String NO_CURSOR = "0";
  private static final int MEAN_TRANSACTIONS_PER_CONNECTION = 100;
  private final Supplier<ClusterMap> mapSupplier;
  private final JedisClientConfig config;
  private final Random random;
  private @Nullable Connection connection;
  private int pendingCount;

  RespExecutor(Supplier<ClusterMap> mapSupplier, ClientOptions options, long seed) {
    this.mapSupplier = mapSupplier;
    this.random = new Random(seed);
    DefaultJedisClientConfig.Builder builder =
        DefaultJedisClientConfig.builder().timeoutMillis(TIMEOUT_MS);
    if (options.sslContext() != null) {
      builder
          .ssl(true)
          .sslSocketFactory(((JdkSslContext) options.sslContext()).context().getSocketFactory());
    }
    config = builder.build();
  }

  @Override
  public Reply executeRequest(TxnRequest request) {
    try {
      Connection open = openConnection();
      sendRequest(open, request);
      List<Object> replies = receiveReplies(open);
      Reply reply = convertReply(replies.get(replies.size() - 1), request);
      if (reply instanceof Reply.Failure
          && (request instanceof TxnRequest.Read || request instanceof TxnRequest.Scan)) {
        sendCommand(open, "TXN.ROLLBACK");
        receiveReplies(open);
      } else if (request instanceof TxnRequest.Commit
          && random.nextInt(MEAN_TRANSACTIONS_PER_CONNECTION) == 0) {
        close();
      }
      return reply;
    } catch (JedisConnectionException e) {
      close();
      return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, e.toString());
    }
  }

  @Override
  public void close() {
    Connection closing = connection;
    connection = null;
    pendingCount = 0;
    if (closing != null) {
      IOUtils.closeQuietly(closing);
    }
  }

  private Connection openConnection() {
    if (connection == null) {
      List<ServerInfo> servers = mapSupplier.get().servers();
      InetSocketAddress address =
          Addresses.parseAddress(servers.get(random.nextInt(servers.size())).address());
      connection =
          new Connection(new HostAndPort(address.getHostString(), address.getPort() + 1), config);
    }
    return connection;
  }

  private void sendRequest(Connection open, TxnRequest request) {
    if (request instanceof TxnRequest.Get get) {
      sendCommand(open, "MGET", encodeKeys(get.keys()));
    } else if (request instanceof TxnRequest.Read read) {
      sendBegin(open, read.begin());
      sendCommand(
          open, read.exclusive() ? "TXN.MGETFORUPDATE" : "TXN.MGET", encodeKeys(read.keys()));
    } else if (request instanceof TxnRequest.Commit commit) {
      sendBegin(open, commit.begin());
      commit.writes().forEach(write -> sendWrite(open, write));
      sendCommand(open, "TXN.COMMIT");
    } else if (request instanceof TxnRequest.Scan scan) {
      sendBegin(open, scan.begin());
      String cursor =
          scan.cursor().length == 0 ? NO_CURSOR : HexFormat.of().formatHex(scan.cursor());
      sendCommand(
          open, "TXN.SCAN", encodeArguments(List.of(scan.prefix(), cursor, "COUNT", scan.limit())));
    } else {
      sendCommand(open, "TXN.ROLLBACK");
    }
  }

  private void sendBegin(Connection open, @Nullable TxnOptions begin) {
    if (begin == null) {
      return;
    }
    List<Object> arguments = new ArrayList<>(List.of("LABEL", begin.label()));
    if (begin.readOnly()) {
      arguments.add("READONLY");
    }
    if (begin.lockTimeoutMs() > 0) {
      arguments.addAll(List.of("LOCKTIMEOUT", begin.lockTimeoutMs()));
    }
    sendCommand(open, "TXN.BEGIN", encodeArguments(arguments));
  }

  private void sendWrite(Connection open, Write write) {
    byte[] key = write.key().getBytes();
    if (write instanceof Write.Put put) {
      sendCommand(open, "TXN.SET", key, put.value());
    } else if (write instanceof Write.Add add && add.floor() != Write.NO_FLOOR) {
      sendCommand(
          open,
          "TXN.ADD",
          key,
          Decimals.formatLong(add.delta()),
          "MIN".getBytes(StandardCharsets.UTF_8),
          Decimals.formatLong(add.floor()));
    } else if (write instanceof Write.Add add) {
      sendCommand(open, "TXN.ADD", key, Decimals.formatLong(add.delta()));
    } else {
      sendCommand(open, "TXN.DEL", key);
    }
  }

  private void sendCommand(Connection open, String name, byte[]... arguments) {
    open.sendCommand(() -> name.getBytes(StandardCharsets.UTF_8), arguments);
    pendingCount++;
  }

  private List<Object> receiveReplies(Connection open) {
    int count = pendingCount;
    pendingCount = 0;
    return open.getMany(count);
  }

  /** After an error every later command repeats it, so the last reply decides. */
  private static Reply convertReply(@Nullable Object last, TxnRequest request) {
    if (last instanceof JedisDataException error) {
      String message = String.valueOf(error.getMessage());
      return Reply.Failure.of(TargetErrors.parseRespCode(message), message);
    }
    if (!(last instanceof List<?> list)) {
      return new Reply.Ok();
    }
    return request instanceof TxnRequest.Scan
        ? decodePage(list)
        : new TxnReply.Values(list.stream().map(byte[].class::cast).toList(), 0);
  }

  private static Reply decodePage(List<?> reply) {
    String cursor = new String((byte[]) reply.get(0), StandardCharsets.UTF_8);
    List<?> keysAndValues = (List<?>) reply.get(1);
    List<ScanEntry> entries = new ArrayList<>();
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      entries.add(
          new ScanEntry(
              Key.wrap((byte[]) keysAndValues.get(index)),
              (byte[]) keysAndValues.get(index + 1),
              0));
    }
    return new TxnReply.Page(
        entries, cursor.equals(NO_CURSOR) ? null : HexFormat.of().parseHex(cursor), 0);
  }

  private static byte[][] encodeArguments(List<Object> arguments) {
    return arguments.stream()
        .map(argument -> argument.toString().getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  private static byte[][] encodeKeys(List<Key> keys) {
    return keys.stream().map(Key::getBytes).toArray(byte[][]::new);
  }
}
