package io.probekv.server;

import com.sun.management.OperatingSystemMXBean;
import io.probekv.core.auth.ReportFilter;
import io.probekv.core.lock.LockInspector;
import io.probekv.core.lock.LockTable;
import io.probekv.core.node.Node;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.wire.Codec;
import io.probekv.server.loop.UtilizationMeter;
import io.probekv.server.net.LoopContext;
import io.probekv.server.net.LoopContext.Member;
import io.probekv.server.net.PeerTransport;
import io.probekv.server.storage.ServerStorage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Collects reports from all loops of a running server. Thread-safe. */
final class Inspector {
  private static final int MAX_DEADLOCK_COUNT = 256;
  private static final int MAX_LOCK_WAIT_COUNT = 10_000;
  private static final Codec<SlowAttempt> SLOW_ATTEMPT_CODEC = Codec.of(SlowAttempt.class);
  private static final Codec<LockWaitReport> LOCK_WAIT_CODEC = Codec.of(LockWaitReport.class);
  private static final Codec<LockReport> LOCK_CODEC = Codec.of(LockReport.class);
  private static final Codec<ContentionReport> CONTENTION_CODEC = Codec.of(ContentionReport.class);
  private static final Codec<DeadlockReport> DEADLOCK_CODEC = Codec.of(DeadlockReport.class);

  private static final Codec<TransactionReport> TRANSACTION_CODEC =
      Codec.of(TransactionReport.class);

  private record LoopStatus(
      List<InspectReply.MessageCount> messageCounts,
      int openTransactionCount,
      List<SlowServer> slowServers,
      List<InspectReply.Replica> replicas,
      long mapVersion,
      boolean isCutOffFromPlacement,
      String startupWait,
      int busyPercent) {}

  private final List<LoopContext> loops;
  private final List<Node> nodes;
  private final ServerStorage storage;
  private final UtilizationMeter utilizationMeter = new UtilizationMeter();

  Inspector(List<LoopContext> loops, List<Node> nodes, ServerStorage storage) {
    this.nodes = nodes;
    this.loops = loops;
    this.storage = storage;
  }

  CompletableFuture<? extends Reply> handleRequest(InspectRequest request, ReportFilter filter) {
    if (request instanceof InspectRequest.GetLocks getLocks) {
      return collectLocks(getLocks.limit(), filter);
    }
    if (request instanceof InspectRequest.GetContention getContention) {
      return collectContention(getContention.limit(), filter);
    }
    if (request instanceof InspectRequest.GetSlowAttempts getAttempts) {
      return collectSlowAttempts(getAttempts, filter);
    }
    if (request instanceof InspectRequest.GetLockWaits getWaits) {
      return collectLockWaits(getWaits.txnIds(), filter);
    }
    if (request instanceof InspectRequest.GetTransactions) {
      return collectTransactions(filter);
    }
    if (request instanceof InspectRequest.Kill kill) {
      return queryLoops(
              (loop, member) -> List.of(member.coordinator().killTransaction(kill.txnId())))
          .thenApply(results -> new InspectReply.Killed(Collections.min(results)));
    }
    return request instanceof InspectRequest.GetDeadlocks
        ? collectDeadlocks(filter)
        : collectStatus();
  }

  CompletableFuture<InspectReply.Status> collectStatus() {
    return queryLoops(
            (loop, member) ->
                List.of(
                    new LoopStatus(
                        member.transport().getMessageCounts(),
                        member.coordinator().getOpenTransactionCount(),
                        nodes.get(loop.getLoopIndex()).getSlowServers(),
                        nodes.get(loop.getLoopIndex()).getReplicaHost().getStatuses().stream()
                            .map(status -> addVersionMismatches(status, member.transport()))
                            .map(status -> describeReplica(nodes.get(loop.getLoopIndex()), status))
                            .toList(),
                        nodes.get(loop.getLoopIndex()).getRouter().getClusterMap().version(),
                        nodes.get(loop.getLoopIndex()).isCutOffFromPlacement(),
                        loop.getLoopIndex() == 0
                            ? nodes.get(0).getPlacement().describeStartupWait()
                            : "",
                        nodes.get(loop.getLoopIndex()).getPlacement().getBusyPercent())))
        .thenApply(this::mergeStatuses);
  }

  /** Lists the shards that the map assigns to this server and of which it has no replica. */
  CompletableFuture<List<Integer>> collectMissingShardIds() {
    return queryLoops(
        (loop, member) -> {
          Node node = nodes.get(loop.getLoopIndex());
          return node.getRouter().getClusterMap().shards().stream()
              .filter(node::isAssignedGroup)
              .map(ShardInfo::id)
              .filter(shardId -> node.getReplicaHost().findStatus(shardId) == null)
              .toList();
        });
  }

  private InspectReply.Status mergeStatuses(List<LoopStatus> statuses) {
    Map<String, Long> countsByFamily = new LinkedHashMap<>();
    statuses.forEach(
        status ->
            status
                .messageCounts()
                .forEach(count -> countsByFamily.merge(count.family(), count.count(), Long::sum)));
    return new InspectReply.Status(
        loops.get(0).getLoop().getServerId(),
        new InspectReply.Version(ReleaseInfo.getCurrent(), nodes.get(0).getClusterVersion()),
        ManagementFactory.getRuntimeMXBean().getUptime(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        countsByFamily.entrySet().stream()
            .map(entry -> new InspectReply.MessageCount(entry.getKey(), entry.getValue()))
            .toList(),
        statuses.stream().mapToInt(LoopStatus::openTransactionCount).sum(),
        storage.isDiskFull(),
        statuses.stream().flatMap(status -> status.slowServers().stream()).toList(),
        statuses.stream().flatMap(status -> status.replicas().stream()).toList(),
        statuses.stream().mapToLong(LoopStatus::mapVersion).min().orElseThrow(),
        statuses.stream().anyMatch(LoopStatus::isCutOffFromPlacement),
        statuses.get(0).startupWait(),
        utilizationMeter.measurePercent(
            statuses.stream().mapToInt(LoopStatus::busyPercent).sum() / statuses.size()));
  }

  private static ReplicaStatus addVersionMismatches(ReplicaStatus status, PeerTransport transport) {
    ReplicaStatus result = status;
    for (int voterId : status.membership().voters()) {
      String mismatch = transport.findVersionMismatch(voterId);
      if (mismatch != null) {
        result = result.appendWaitReason(mismatch);
      }
    }
    return result;
  }

  private InspectReply.Replica describeReplica(Node node, ReplicaStatus status) {
    Shard shard = node.getShardHost().findShard(status.groupId());
    LockTable<?> locks = shard == null ? null : shard.getLockTable();
    String clockWait = shard == null ? "" : node.describeClockWait();
    return new InspectReply.Replica(
        clockWait.isEmpty() ? status : status.appendWaitReason(clockWait),
        shard == null ? null : shard.getStats(),
        locks == null ? 0 : locks.getWaitingOwnerCount(),
        storage.getShardSizes().findSize(status.groupId()));
  }

  private CompletableFuture<Reply> collectLocks(int limit, ReportFilter filter) {
    String error = Limits.checkRange("limit", limit, 1, InspectRequest.GetLocks.MAX_LIMIT);
    if (error != null) {
      return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.ERR, error));
    }
    return queryLoops(
            (loop, member) -> listLocks(loop, nodes.get(loop.getLoopIndex()), filter, limit))
        .thenApply(
            reports ->
                new InspectReply.Locks(
                    selectLargest(
                        reports,
                        report -> true,
                        Comparator.comparingInt(LockReport::waiterCount),
                        limit,
                        LOCK_CODEC)));
  }

  private static List<LockReport> listLocks(Loop loop, Node node, ReportFilter filter, int limit) {
    List<LockReport> reports = new ArrayList<>();
    for (Shard shard : node.getShardHost().getShards()) {
      LockTable<?> locks = shard.getLockTable();
      if (locks != null) {
        reports.addAll(
            LockInspector.listLocks(
                locks, shard.getId(), loop.getMonotonicMs(), filter::selectsKey, limit));
      }
    }
    return reports;
  }

  private CompletableFuture<Reply> collectContention(int limit, ReportFilter filter) {
    String error = Limits.checkRange("limit", limit, 1, InspectRequest.GetContention.MAX_LIMIT);
    if (error != null) {
      return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.ERR, error));
    }
    // Merging the reports of all loops takes too long for one of them.
    return queryLoops(
            (loop, member) -> nodes.get(loop.getLoopIndex()).getShardHost().listContention())
        .thenApplyAsync(
            reports ->
                new InspectReply.Contention(
                    selectLargest(
                        ContentionReport.mergeByKey(reports.stream()),
                        report -> filter.selectsKey(report.key()),
                        Comparator.comparingLong(ContentionReport::waitMs),
                        limit,
                        CONTENTION_CODEC)));
  }

  private CompletableFuture<Reply> collectSlowAttempts(
      InspectRequest.GetSlowAttempts request, ReportFilter filter) {
    String error =
        Limits.checkRange("limit", request.limit(), 1, InspectRequest.GetSlowAttempts.MAX_LIMIT);
    if (error != null) {
      return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.ERR, error));
    }
    return queryLoops((loop, member) -> member.coordinator().listSlowAttempts())
        .thenApplyAsync(
            attempts ->
                new InspectReply.SlowAttempts(
                    selectLargest(
                        attempts,
                        next ->
                            filter.selectsAttempt(next)
                                && (request.traceId().isEmpty()
                                    || next.traceId().equals(request.traceId())),
                        Comparator.comparingLong(SlowAttempt::endMs),
                        request.limit(),
                        SLOW_ATTEMPT_CODEC)));
  }

  private CompletableFuture<Reply> collectLockWaits(List<TxnId> txnIds, ReportFilter filter) {
    String error =
        Limits.checkRange(
            "txnIds count", txnIds.size(), 0, InspectRequest.GetSlowAttempts.MAX_LIMIT);
    if (error != null) {
      return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.ERR, error));
    }
    Set<TxnId> waiterIds = Set.copyOf(txnIds);
    return queryLoops(
            (loop, member) ->
                nodes.get(loop.getLoopIndex()).getShardHost().listLockWaits(waiterIds))
        .thenApplyAsync(
            waits ->
                new InspectReply.LockWaits(
                    selectLargest(
                        waits,
                        report -> filter.selectsKey(report.key()),
                        Comparator.comparingLong(LockWaitReport::waitMs),
                        MAX_LOCK_WAIT_COUNT,
                        LOCK_WAIT_CODEC)));
  }

  private CompletableFuture<Reply> collectTransactions(ReportFilter filter) {
    int limit = InspectRequest.GetTransactions.MAX_COUNT;
    return queryLoops(
            (loop, member) ->
                member.coordinator().listOldestTransactions(filter::selectsTransaction, limit))
        .thenApply(
            reports ->
                new InspectReply.Transactions(
                    selectLargest(
                        reports,
                        report -> true,
                        Comparator.comparingLong(TransactionReport::ageMs),
                        limit,
                        TRANSACTION_CODEC)));
  }

  private CompletableFuture<Reply> collectDeadlocks(ReportFilter filter) {
    return queryLoops((loop, member) -> member.coordinator().getDetector().getRecentDeadlocks())
        .thenApply(
            reports ->
                new InspectReply.Deadlocks(
                    selectLargest(
                        reports,
                        filter::selectsDeadlock,
                        Comparator.comparingLong(DeadlockReport::resolvedAtMs),
                        MAX_DEADLOCK_COUNT,
                        DEADLOCK_CODEC)));
  }

  /** Returns up to {@code limit} selected reports in descending order, as many as fit one reply. */
  static <T> List<T> selectLargest(
      List<T> reports, Predicate<T> isSelected, Comparator<T> order, int limit, Codec<T> codec) {
    List<T> selected = new ArrayList<>();
    long byteCount = 0;
    for (T report :
        reports.stream().filter(isSelected).sorted(order.reversed()).limit(limit).toList()) {
      byteCount += codec.encode(report).length;
      if (byteCount > Limits.MAX_REPLY_BYTES) {
        break;
      }
      selected.add(report);
    }
    return selected;
  }

  private <T> CompletableFuture<List<T>> queryLoops(BiFunction<Loop, Member, List<T>> query) {
    CompletableFuture<List<T>> result = CompletableFuture.completedFuture(List.of());
    for (LoopContext context : loops) {
      result =
          result.thenCombine(
              CompletableFuture.supplyAsync(
                  () ->
                      List.copyOf(
                          query.apply(
                              context.getLoop(), Objects.requireNonNull(context.findMember()))),
                  context.getLoop()),
              (earlier, later) -> Stream.concat(earlier.stream(), later.stream()).toList());
    }
    return result;
  }
}
