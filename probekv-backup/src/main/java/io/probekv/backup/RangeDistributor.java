package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the ranges of one task among the servers, and follows their progress. A range goes to its
 * shard's leader where that keeps the shares equal, and to another server if that one falls silent.
 */
final class RangeDistributor implements AutoCloseable {
  private static final long POLL_INTERVAL_MS = 100;
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Share {
    final ServerInfo server;
    final Set<Integer> rangeIndexes = new LinkedHashSet<>();
    @Nullable ServerConnection connection;
    @Nullable CompletableFuture<Reply> reply;
    long lastAnswerNanos = System.nanoTime();
    long keyCount;

    Share(ServerInfo server) {
      this.server = server;
    }

    boolean isUnresponsive() {
      return !rangeIndexes.isEmpty()
          && System.nanoTime() - lastAnswerNanos > RESPONSE_TIMEOUT_NANOS;
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
      }
      connection = null;
      reply = null;
    }
  }

  private final ProbeKvClient client;
  private final ConnectionOptions connectionOptions;
  private final RangeTask task;
  private final JobContext job;
  private final Map<Integer, Share> sharesByServer = new LinkedHashMap<>();
  private final Set<Integer> unfinishedRanges = new HashSet<>();

  RangeDistributor(
      ProbeKvClient client, ConnectionOptions connectionOptions, RangeTask task, JobContext job) {
    this.client = client;
    this.connectionOptions = connectionOptions;
    this.task = task;
    this.job = job;
  }

  /** Returns once each of {@code rangeIndexes} has been passed to {@code onFinished}. */
  void processRanges(
      String activity, List<Integer> rangeIndexes, Consumer<RangeTask.Result> onFinished)
      throws IOException, InterruptedException {
    ProgressReporter progress =
        new ProgressReporter(job.getMessages(), activity, rangeIndexes.size());
    unfinishedRanges.addAll(rangeIndexes);
    assignRanges(rangeIndexes, Set.of());
    Set<Integer> unresponsiveServerIds = new HashSet<>();
    while (!unfinishedRanges.isEmpty()) {
      job.requireRunning();
      for (Share share : List.copyOf(sharesByServer.values())) {
        pollServer(share, progress, onFinished);
        if (share.isUnresponsive()) {
          job.getMessages()
              .println("Server " + share.server.id() + " does not answer; others take its ranges.");
          unresponsiveServerIds.add(share.server.id());
          share.closeConnection();
          sharesByServer.remove(share.server.id());
          assignRanges(List.copyOf(share.rangeIndexes), unresponsiveServerIds);
        }
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private void assignRanges(List<Integer> rangeIndexes, Set<Integer> unresponsiveServerIds) {
    ClusterMap map = client.getClusterMap();
    List<ServerInfo> active =
        map.servers().stream().filter(server -> map.isActive(server.id())).toList();
    List<ServerInfo> answering =
        active.stream().filter(server -> !unresponsiveServerIds.contains(server.id())).toList();
    List<Share> shares =
        (answering.isEmpty() ? active : answering)
            .stream()
                .map(server -> sharesByServer.computeIfAbsent(server.id(), id -> new Share(server)))
                .toList();
    int maxShareSize = (unfinishedRanges.size() - 1) / shares.size() + 1;
    List<Integer> remoteRanges = new ArrayList<>();
    for (int index : rangeIndexes) {
      Share leader = sharesByServer.get(map.findShard(SlotRanges.getFirstSlot(index)).leaderHint());
      if (leader != null && shares.contains(leader) && leader.rangeIndexes.size() < maxShareSize) {
        addRange(leader, index);
      } else {
        remoteRanges.add(index);
      }
    }
    for (int index : remoteRanges) {
      addRange(
          Collections.min(shares, Comparator.comparingInt(share -> share.rangeIndexes.size())),
          index);
    }
  }

  private static void addRange(Share share, int rangeIndex) {
    if (share.rangeIndexes.isEmpty()) {
      share.lastAnswerNanos = System.nanoTime();
    }
    share.rangeIndexes.add(rangeIndex);
  }

  private void pollServer(
      Share share, ProgressReporter progress, Consumer<RangeTask.Result> onFinished)
      throws IOException {
    CompletableFuture<Reply> pending = share.reply;
    if (pending != null && !pending.isDone()) {
      return;
    }
    Reply reply = pending == null ? null : pending.join();
    share.reply = null;
    if (reply instanceof ClusterReply.RangeProgress report) {
      share.lastAnswerNanos = System.nanoTime();
      progress.recordKeys(Math.max(0, report.keyCount() - share.keyCount));
      share.keyCount = report.keyCount();
      if (!report.delay().isEmpty()) {
        job.getMessages().println(report.delay());
      }
      for (RangeTask.Result result : report.results()) {
        if (share.rangeIndexes.remove(result.rangeIndex())
            && unfinishedRanges.remove(result.rangeIndex())) {
          progress.recordFinishedRange();
          onFinished.accept(result);
        }
      }
    } else if (reply instanceof Reply.Failure failure) {
      if (failure.code() == ErrorCode.ERR) {
        throw new IOException(failure.message() + " (on server " + share.server.id() + ")");
      }
      share.closeConnection();
    }
    if (!share.rangeIndexes.isEmpty()) {
      ServerConnection connection =
          share.connection != null
              ? share.connection
              : ServerConnection.open(share.server.address(), connectionOptions);
      share.connection = connection;
      share.reply =
          connection.send(
              new ClusterRequest.ProcessRanges(
                  task, share.rangeIndexes.stream().mapToInt(index -> index).toArray()));
    }
  }

  /** A server that misses the end of the task stops once nobody asks for its progress. */
  @Override
  public void close() {
    Stream<CompletableFuture<Reply>> replies =
        sharesByServer.values().stream()
            .map(share -> share.connection)
            .filter(Objects::nonNull)
            .map(connection -> connection.send(new ClusterRequest.ProcessRanges(task, new int[0])));
    CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, 1, TimeUnit.SECONDS)
        .join();
    sharesByServer.values().forEach(Share::closeConnection);
  }
}
