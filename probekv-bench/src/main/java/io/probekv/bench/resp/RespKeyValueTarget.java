package io.probekv.bench.resp;

import static io.probekv.bench.resp.RespConnection.encodeWord;

import io.probekv.bench.driver.KeyValueTarget;
import io.probekv.bench.resp.RespConnection.Pipeline;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs single operations over RESP, each on a connection of its own. The caller closes the pool.
 */
public final class RespKeyValueTarget implements KeyValueTarget {
  private static final byte[] GET = encodeWord("GET");
  private static final byte[] SET = encodeWord("SET");
  private static final byte[] INCRBY = encodeWord("INCRBY");
  private static final byte[] INCREMENT = encodeWord("1");
  private final RespPool pool;

  public RespKeyValueTarget(RespPool pool) {
    this.pool = pool;
  }

  @Override
  public CompletableFuture<?> writeAtomically(List<Write.Put> puts) {
    return puts.size() == 1
        ? writePipelined(puts)
        : sendPipeline(
            new Pipeline()
                .addCommand(
                    createCommand(
                        "MSET",
                        puts.stream()
                            .flatMap(put -> Stream.of(put.key().getBytes(), put.value())))));
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readAtomically(List<Key> keys) {
    return keys.size() == 1
        ? readPipelined(keys)
        : sendPipeline(
            new Pipeline().addCommand(createCommand("MGET", keys.stream().map(Key::getBytes))));
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> lockAndRead(List<Key> keys) {
    Pipeline read =
        new Pipeline()
            .addCommand(encodeWord("TXN.BEGIN"))
            .addCommand(createCommand("TXN.MGET", keys.stream().map(Key::getBytes)));
    // After a failed read, the commit ends the transaction and repeats the error.
    return pool.useConnection(
        lease ->
            lease
                .sendPipeline(read, ErrorCode.UNAVAILABLE)
                .exceptionally(error -> List.of())
                .thenCompose(
                    values ->
                        lease
                            .sendCommit(new Pipeline().addCommand(encodeWord("TXN.COMMIT")))
                            .thenApply(unused -> values)));
  }

  @Override
  public CompletableFuture<?> writePipelined(List<Write.Put> puts) {
    Pipeline pipeline = new Pipeline();
    puts.forEach(put -> pipeline.addCommand(SET, put.key().getBytes(), put.value()));
    return sendPipeline(pipeline);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readPipelined(List<Key> keys) {
    Pipeline pipeline = new Pipeline();
    keys.forEach(key -> pipeline.addCommand(GET, key.getBytes()));
    return sendPipeline(pipeline);
  }

  @Override
  public CompletableFuture<?> incrementPipelined(List<Key> keys) {
    Pipeline pipeline = new Pipeline();
    keys.forEach(key -> pipeline.addCommand(INCRBY, key.getBytes(), INCREMENT));
    return sendPipeline(pipeline);
  }

  private CompletableFuture<List<byte @Nullable []>> sendPipeline(Pipeline pipeline) {
    return pool.useConnection(lease -> lease.sendPipeline(pipeline, ErrorCode.OUTCOME_UNKNOWN));
  }

  private static byte[][] createCommand(String name, Stream<byte[]> arguments) {
    return Stream.concat(Stream.of(encodeWord(name)), arguments).toArray(byte[][]::new);
  }
}
