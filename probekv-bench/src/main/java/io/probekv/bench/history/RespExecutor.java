package io.probekv.bench.history;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.resp.RespCommand;
import io.probekv.bench.resp.RespPool;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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

/**
 * Runs requests as RESP commands through Jedis, on two connections to random servers. As pooling
 * clients do, it sometimes changes the connection within a transaction, and resends a commit.
 */
final class RespExecutor implements RequestExecutor {
  /**
   * Shorter than some injected pauses, so that clients also disconnect in the middle of a commit.
   */
  private static final int TIMEOUT_MS = 3000;

  private static final String NO_CURSOR = "0";
  private static final double SWITCH_PROBABILITY = 0.1;
  private static final double RESEND_PROBABILITY = 0.05;
  private static final double LOST_REPLY_PROBABILITY = 0.02;

  private final Supplier<ClusterMap> mapSupplier;
  private final JedisClientConfig config;
  private final Random random;
  private @Nullable Connection connection;
  private @Nullable Connection idleConnection;
  private byte[] token = new byte[0];

  RespExecutor(Supplier<ClusterMap> mapSupplier, ClientOptions options, long seed) {
    this.mapSupplier = mapSupplier;
    this.random = new Random(seed);
    DefaultJedisClientConfig.Builder builder =
        DefaultJedisClientConfig.builder().timeoutMillis(TIMEOUT_MS);
    if (options.sslContext() != null) {
      builder.ssl(true).sslSocketFactory(options.sslContext().getSocketFactory());
    }
    config = builder.build();
  }

  @Override
  public Reply executeRequest(TxnRequest request) {
    try {
      return sendRequest(request);
    } catch (ProbeKvException e) {
      // After a lost connection, the transaction may be open on the other one.
      if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        close();
      }
      return Conversions.toFailure(e);
    }
  }

  @Override
  public void close() {
    closeConnection();
    switchConnection();
    closeConnection();
  }

  private Reply sendRequest(TxnRequest request) {
    if (request instanceof TxnRequest.Get get) {
      return decodeValues(callServer(new RespCommand("MGET").addKeys(get.keys())));
    }
    if (request instanceof TxnRequest.Read read) {
      String name = read.exclusive() ? "GETFORUPDATE" : "GET";
      TxnOptions begin = read.begin();
      return decodeValues(
          begin != null && random.nextBoolean()
              ? beginTransaction(createBegin(begin).addText(name).addKeys(read.keys()))
              : callServer(createCommand("TXN." + name, begin).addKeys(read.keys())));
    }
    if (request instanceof TxnRequest.Scan scan) {
      String cursor =
          scan.cursor().length == 0 ? NO_CURSOR : new String(scan.cursor(), StandardCharsets.UTF_8);
      return decodePage(
          (List<?>)
              callServer(
                  createCommand("TXN.SCAN", scan.begin())
                      .addKey(scan.prefix())
                      .addText(cursor)
                      .addText("COUNT")
                      .addNumber(scan.limit())));
    }
    if (request instanceof TxnRequest.Execute execute) {
      // The workload resends it, so that the history has each reply.
      callServer(
          new RespCommand("TXN.EXEC")
              .addKey(execute.idempotencyKey())
              .addOperations(execute.operations()));
    } else if (request instanceof TxnRequest.Commit commit) {
      return sendCommit(
          createCommand("TXN.COMMIT", commit.begin())
              .addOperations(commit.writes())
              .addOperations(commit.conditions()));
    } else {
      callServer(createCommand("TXN.ROLLBACK", null));
    }
    return new Reply.Ok();
  }

  /** Returns {@code ERR}, which fails the check, if the replies to a resent commit contradict. */
  private Reply sendCommit(RespCommand commit) {
    Reply first = tryCommit(commit, random.nextDouble() < LOST_REPLY_PROBABILITY);
    if (!isUnknown(first) && random.nextDouble() >= RESEND_PROBABILITY) {
      return first;
    }
    Reply second = tryCommit(commit, false);
    if (isUnknown(second)) {
      close();
      return first;
    }
    if (isUnknown(first)) {
      return second;
    }
    return first instanceof Reply.Ok == second instanceof Reply.Ok
        ? first
        : Reply.Failure.of(
            ErrorCode.ERR, "TXN.COMMIT got " + first + ", and its resend got " + second);
  }

  private Reply tryCommit(RespCommand commit, boolean losesReply) {
    try {
      callServer(commit, losesReply);
      return new Reply.Ok();
    } catch (ProbeKvException e) {
      return Conversions.toFailure(e);
    }
  }

  private static boolean isUnknown(Reply reply) {
    return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns a command with the token, after starting the transaction if {@code begin} is given. */
  private RespCommand createCommand(String name, @Nullable TxnOptions begin) {
    if (begin != null) {
      beginTransaction(createBegin(begin));
    }
    return new RespCommand(name).addBytes(token);
  }

  private static RespCommand createBegin(TxnOptions options) {
    RespCommand command = RespCommand.createBegin(options.label(), options.lockTimeoutMs());
    if (options.readOnly()) {
      command.addText("READONLY");
    }
    return options.timeoutMs() == 0
        ? command
        : command.addText("TIMEOUT").addNumber(options.timeoutMs());
  }

  /** Stores the token, and returns the values that follow it. */
  private List<?> beginTransaction(RespCommand begin) {
    List<?> reply = (List<?>) callServer(begin);
    token = (byte[]) reply.get(0);
    return reply.subList(1, reply.size());
  }

  private Object callServer(RespCommand command) {
    return callServer(command, false);
  }

  /** Throws {@link ProbeKvException} for an error reply or a lost connection. */
  private Object callServer(RespCommand command, boolean losesReply) {
    if (random.nextDouble() < SWITCH_PROBABILITY) {
      switchConnection();
    }
    List<byte[]> words = command.getWords();
    try {
      Connection open = openConnection();
      open.sendCommand(() -> words.get(0), words.stream().skip(1).toArray(byte[][]::new));
      if (losesReply) {
        throw new JedisConnectionException("the client closed the connection after its request");
      }
      return open.getOne();
    } catch (JedisDataException e) {
      String message = String.valueOf(e.getMessage());
      throw new ProbeKvException(TargetErrors.parseRespError(message).code(), message);
    } catch (JedisConnectionException e) {
      closeConnection();
      throw new ProbeKvException(ErrorCode.OUTCOME_UNKNOWN, e.toString());
    }
  }

  private void switchConnection() {
    Connection previous = connection;
    connection = idleConnection;
    idleConnection = previous;
  }

  /** Jedis sends its buffered output first. */
  private void closeConnection() {
    if (connection != null) {
      IOUtils.closeQuietly(connection);
      connection = null;
    }
  }

  private Connection openConnection() {
    if (connection == null) {
      List<InetSocketAddress> addresses = RespPool.listAddresses(mapSupplier.get());
      InetSocketAddress address = addresses.get(random.nextInt(addresses.size()));
      connection =
          new Connection(new HostAndPort(address.getHostString(), address.getPort()), config);
    }
    return connection;
  }

  private static Reply decodeValues(Object reply) {
    return new TxnReply.Values(((List<?>) reply).stream().map(byte[].class::cast).toList(), 0);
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
    return new TxnReply.Page(entries, cursor.equals(NO_CURSOR) ? null : (byte[]) reply.get(0), 0);
  }
}
