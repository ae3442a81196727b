package io.probekv.bench.driver;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations of the {@code interfaces} workload, through one client protocol. */
public interface KeyValueTarget {
  /** Commits {@code puts} in one transaction. */
  CompletableFuture<?> writeAtomically(List<Write.Put> puts);

  /** Reads {@code keys} at one snapshot. */
  CompletableFuture<List<byte @Nullable []>> readAtomically(List<Key> keys);

  /** Reads {@code keys} with shared locks, and commits in a second round trip. */
  CompletableFuture<List<byte @Nullable []>> lockAndRead(List<Key> keys);

  /** Sends one request per element of {@code puts}, without waiting for replies in between. */
  CompletableFuture<?> writePipelined(List<Write.Put> puts);

  /** Sends one read per key, without waiting for replies in between. */
  CompletableFuture<List<byte @Nullable []>> readPipelined(List<Key> keys);

  /** Adds 1 to each key with a request of its own, which locks the key and learns its value. */
  CompletableFuture<?> incrementPipelined(List<Key> keys);
}
