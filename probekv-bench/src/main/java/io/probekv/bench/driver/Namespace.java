package io.probekv.bench.driver;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The key prefix of one tool. The tool locks and writes no other key, and starts only if the prefix
 * was empty when a run first claimed it with a marker key.
 */
public enum Namespace {
  BENCH("_bench:"),
  CHECK("_check:");

  private static final String MARKER_VALUE =
      "probekv test data; any key with this prefix may be overwritten";

  private final String prefix;

  Namespace(String prefix) {
    this.prefix = prefix;
  }

  /** The prefix has no hash tag, so a tag in {@code name} selects the key's slot. */
  public Key createKey(String name) {
    return Key.of(formatKey(name));
  }

  public String formatKey(String name) {
    return prefix + name;
  }

  /**
   * Marks the namespace as the tool's own, unless an earlier or concurrent run has.
   *
   * @throws IllegalStateException if it holds a key that the tool did not write
   */
  public void claimKeys(ProbeKvClient client) {
    Key markerKey = createKey("owner");
    Write.Put marker = new Write.Put(markerKey, MARKER_VALUE.getBytes(StandardCharsets.UTF_8), 0);
    byte[] storedMarker =
        Retries.retryIdempotent(() -> client.getAllAsync(List.of(markerKey))).join().get(0);
    if (Arrays.equals(storedMarker, marker.value())) {
      return;
    }
    List<ScanEntry> entries =
        Retries.retryIdempotent(
                () ->
                    client.runTransactionAsync(
                        TransactionOptions.READ_ONLY,
                        transaction -> Scans.findFirstEntries(transaction, createKey(""), 1)))
            .join();
    // The marker is read again, because the scan may have seen the keys of a concurrent run.
    Optional<Key> foreignKey =
        Retries.retryIdempotent(
                () ->
                    client.runTransactionAsync(
                        transaction ->
                            transaction
                                .getForUpdate(markerKey)
                                .thenApply(
                                    value -> {
                                      if (value != null) {
                                        return Arrays.equals(value, marker.value())
                                            ? Optional.<Key>empty()
                                            : Optional.of(markerKey);
                                      }
                                      if (entries.isEmpty()) {
                                        transaction.write(marker);
                                      }
                                      return entries.stream().map(ScanEntry::key).findFirst();
                                    })))
            .join();
    if (foreignKey.isPresent()) {
      throw new IllegalStateException(
          "this command needs the key prefix "
              + prefix
              + " for itself, but did not write "
              + foreignKey.get()
              + "; no key was changed");
    }
  }
}
