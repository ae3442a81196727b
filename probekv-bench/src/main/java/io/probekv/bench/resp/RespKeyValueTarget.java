package io.probekv.bench.resp;

import io.probekv.bench.driver.KeyValueTarget;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs single operations over RESP, each on a connection of its own. The caller closes the pool.
 */
public final class RespKeyValueTarget implements KeyValueTarget {
  private final RespPool pool;

  public RespKeyValueTarget(RespPool pool) {
    this.pool = pool;
  }

  @Override
  public CompletableFuture<?> writeAtomically(List<Write.Put> puts) {
    RespCommand command = new RespCommand(puts.size() == 1 ? "SET" : "MSET");
    puts.forEach(put -> command.addKey(put.key()).addBytes(put.value()));
    return sendPipeline(Stream.of(command));
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readAtomically(List<Key> keys) {
    return sendPipeline(
        Stream.of(new RespCommand(keys.size() == 1 ? "GET" : "MGET").addKeys(keys)));
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> lockAndRead(List<Key> keys) {
    RespCommand begin = new RespCommand("TXN.BEGIN").addText("GET").addKeys(keys);
    return pool.useConnection(
        connection ->
            connection
                .sendCommand(begin, ErrorCode.UNAVAILABLE)
                .thenCompose(values -> commitReads(connection, values)));
  }

  @Override
  public CompletableFuture<?> writePipelined(List<Write.Put> puts) {
    return sendPipeline(
        puts.stream().map(put -> new RespCommand("SET").addKey(put.key()).addBytes(put.value())));
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readPipelined(List<Key> keys) {
    return sendPipeline(keys.stream().map(key -> new RespCommand("GET").addKey(key)));
  }

  @Override
  public CompletableFuture<?> incrementPipelined(List<Key> keys) {
    return sendPipeline(
        keys.stream().map(key -> new RespCommand("INCRBY").addKey(key).addNumber(1)));
  }

  /**
   * Commits the transaction whose token and values are {@code beginReply}, and returns the values.
   */
  private static CompletableFuture<List<byte @Nullable []>> commitReads(
      RespConnection connection, List<byte @Nullable []> beginReply) {
    RespCommand commit =
        new RespCommand("TXN.COMMIT").addBytes(Objects.requireNonNull(beginReply.get(0)));
    return connection
        .sendCommand(commit, ErrorCode.OUTCOME_UNKNOWN)
        .thenApply(unused -> beginReply.subList(1, beginReply.size()));
  }

  private CompletableFuture<List<byte @Nullable []>> sendPipeline(Stream<RespCommand> commands) {
    List<RespCommand> pipeline = commands.toList();
    return pool.useConnection(
        connection -> connection.sendPipeline(pipeline, ErrorCode.OUTCOME_UNKNOWN));
  }
}
