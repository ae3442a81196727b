package io.probekv.cli.backup;

import io.probekv.cli.feed.ChangesCommand;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Write;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells the commits of a restore's load, by any of its runs, from an application's. Each commit of
 * the load also writes to the marker, and deletes no restored key.
 */
final class LoadCommits implements AutoCloseable {
  private final RestoreMarker marker;
  private final @Nullable Subscription markerSubscription;
  private final PrintWriter messages;

  /** The commits of {@link #markerSubscription} that write to the marker. */
  private final Map<String, Long> timestampsById = new HashMap<>();

  private long resolvedTimestamp;

  /**
   * {@code markerSubscription} has the marker's writes from the first queried commit on. It is null
   * if the queried commits have those writes themselves, because no prefix filters them.
   */
  LoadCommits(
      RestoreMarker marker, @Nullable Subscription markerSubscription, PrintWriter messages) {
    this.marker = marker;
    this.markerSubscription = markerSubscription;
    this.messages = messages;
  }

  boolean containsCommit(FeedCommit commit) {
    if (commit.writes().stream()
        .anyMatch(write -> write instanceof Write.Delete && !marker.isOwnKey(write.key()))) {
      return false;
    }
    if (markerSubscription == null) {
      return writesMarker(commit);
    }
    while (resolvedTimestamp < commit.timestamp()) {
      addBatch(ChangesCommand.pollBatch(markerSubscription, resolvedTimestamp, messages));
    }
    return timestampsById.containsKey(commit.id());
  }

  /** Discards the commits up to {@code timestamp}, and keeps the subscription from expiring. */
  void discardCommits(long timestamp) {
    if (markerSubscription != null && resolvedTimestamp < timestamp) {
      addBatch(markerSubscription.poll(Duration.ZERO));
    }
    timestampsById.values().removeIf(commitTimestamp -> commitTimestamp <= timestamp);
  }

  private void addBatch(FeedBatch batch) {
    for (FeedCommit commit : batch.listCommits()) {
      if (writesMarker(commit)) {
        timestampsById.put(commit.id(), commit.timestamp());
      }
    }
    resolvedTimestamp = batch.getResolvedTimestamp();
  }

  private boolean writesMarker(FeedCommit commit) {
    return commit.writes().stream().anyMatch(write -> marker.isOwnKey(write.key()));
  }

  @Override
  public void close() {
    if (markerSubscription != null) {
      markerSubscription.close();
    }
  }
}
