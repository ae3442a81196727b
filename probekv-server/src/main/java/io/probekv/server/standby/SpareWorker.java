package io.probekv.server.standby;

import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyRequest;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a worker on a follower of its shard, while the reported worker is failing or is this one. So
 * one server without a route to the primary, or without its credentials, does not stop the standby.
 */
final class SpareWorker {
  private static final long POLL_INTERVAL_MICROS = 500_000;

  private final ShardControl shards;
  private final Predicate<StandbyRequest.Report> requiresWorker;
  private final Supplier<StandbyWorker> createWorker;
  private @Nullable StandbyWorker worker;
  private boolean isStopped;

  SpareWorker(
      ShardControl shards, WorkerAssignment assignment, Supplier<StandbyWorker> createWorker) {
    this.shards = shards;
    this.createWorker = createWorker;
    requiresWorker =
        report ->
            report.standbyId() == assignment.standbyId()
                && report.partitionIndex() == assignment.partitionIndex()
                && (report.isFailing() || report.spareServerId() == assignment.spareServerId());
    pollReports();
  }

  void stop() {
    isStopped = true;
    stopWorker();
  }

  private void pollReports() {
    if (isStopped || shards.getTransport().isClosed()) {
      return;
    }
    var unused =
        shards
            .sendToFirst(new ShardRequest.GetState(), StandbyWorker.REQUEST_TIMEOUT)
            .thenAccept(this::updateWorker)
            .whenComplete(
                (result, error) ->
                    shards.getTransport().schedule(POLL_INTERVAL_MICROS, this::pollReports));
  }

  /** A new leader of the first shard has no reports yet, and a running worker will send one. */
  private void updateWorker(ShardResult state) {
    if (isStopped || state.reports().isEmpty()) {
      return;
    }
    if (state.reports().stream().noneMatch(requiresWorker)) {
      stopWorker();
    } else if (worker == null) {
      worker = createWorker.get();
      worker.start();
    }
  }

  private void stopWorker() {
    if (worker != null) {
      worker.stop();
      worker = null;
    }
  }
}
