package io.probekv.client;

import io.probekv.protocol.Limits;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Creates, lists and deletes named snapshots, which {@link TransactionOptions#withSnapshot} reads.
 * Each call continues through failures for 30 s. All but {@link #list} need the admin role.
 */
public final class SnapshotAdmin {
  public static final Duration DEFAULT_KEEP = Duration.ofDays(7);

  private final ClusterCalls calls;

  SnapshotAdmin(ClusterCalls calls) {
    this.calls = calls;
  }

  /** Takes a snapshot now, which has every commit that was acknowledged before this call. */
  public SnapshotInfo create(String name) {
    return create(name, null, DEFAULT_KEEP);
  }

  /**
   * Takes a snapshot of the whole cluster, and keeps it for {@code keep} from its time.
   *
   * @param time a future time of the cluster, or null for now
   * @throws ProbeKvException {@code ERR} if {@code time} has passed, or with the reason {@code
   *     SNAPSHOT_EXISTS} if a snapshot has {@code name}; {@code UNAVAILABLE} while a shard is down
   */
  public SnapshotInfo create(String name, @Nullable Instant time, Duration keep) {
    return BlockingCalls.awaitResult(() -> createAsync(name, time, keep));
  }

  public CompletableFuture<SnapshotInfo> createAsync(
      String name, @Nullable Instant time, Duration keep) {
    if (time != null
        && (!time.isAfter(Instant.EPOCH)
            || time.isAfter(Instant.ofEpochMilli(Limits.MAX_EXPIRY_MS)))) {
      throw new IllegalArgumentException("time " + time + " is not between 1970 and 2100");
    }
    long timestamp = time == null ? 0 : time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
    long keepMs = keep.toMillis();
    return calls
        .sendRequest(
            random -> new ClusterRequest.CreateSnapshot(name, random.nextLong(), timestamp, keepMs))
        .thenApply(reply -> getSnapshots(reply).get(0));
  }

  /** Lists the snapshots, oldest first. */
  public List<SnapshotInfo> list() {
    return BlockingCalls.awaitResult(this::listAsync);
  }

  public CompletableFuture<List<SnapshotInfo>> listAsync() {
    return calls
        .sendRequest(random -> new ClusterRequest.ListSnapshots())
        .thenApply(SnapshotAdmin::getSnapshots);
  }

  /** Deletes the snapshot {@code name}, and returns false if there is none. */
  public boolean delete(String name) {
    return BlockingCalls.awaitResult(() -> deleteAsync(name));
  }

  public CompletableFuture<Boolean> deleteAsync(String name) {
    // With the timestamp, a delayed repeat cannot delete a later snapshot of that name.
    return listAsync()
        .thenCompose(
            snapshots ->
                snapshots.stream()
                    .filter(snapshot -> snapshot.name().equals(name))
                    .findAny()
                    .map(
                        snapshot ->
                            calls
                                .sendRequest(
                                    random ->
                                        new ClusterRequest.DeleteSnapshot(
                                            name, snapshot.timestamp()))
                                .thenApply(reply -> true))
                    .orElse(CompletableFuture.completedFuture(false)));
  }

  private static List<SnapshotInfo> getSnapshots(Reply reply) {
    return ((ClusterReply.Snapshots) reply).snapshots();
  }
}
