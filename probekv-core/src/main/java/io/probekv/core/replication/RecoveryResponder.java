package io.probekv.core.replication;

import io.probekv.protocol.peer.RaftMessage;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Serves other members' {@link Recovery}: answers their questions and, while there is no leader,
 * streams the log to them.
 */
final class RecoveryResponder {
  private final Replica replica;
  private final RaftLog log;
  private final Map<Integer, LogSender> streams = new TreeMap<>();

  RecoveryResponder(Replica replica) {
    this.replica = replica;
    log = replica.log;
  }

  void handleRecoveryRequest(int from, RaftMessage.RecoveryRequest request) {
    replica.discardResponses(from, request.nonce());
    replica.fencing.runWhenDurable(
        () -> {
          sendReply(from, request, false);
          Leadership leadership = replica.getLeadership();
          if (leadership != null && isLearner(from)) {
            leadership.commitIncarnation(
                request.sender(), () -> sendReply(from, request, isLearner(from)));
          }
        });
  }

  private boolean isLearner(int serverId) {
    return log.getMembership().isLearner(serverId)
        && log.getCommittedMembership().isLearner(serverId);
  }

  private void sendReply(
      int serverId, RaftMessage.RecoveryRequest request, boolean isConfirmedLearner) {
    replica.context.loop.send(
        serverId,
        new RaftMessage.RecoveryReply(
            replica.groupId,
            replica.fencing.getOwnIncarnation(),
            request.nonce(),
            replica.getTerm(),
            log.getLastPosition(),
            replica.state.isComplete(),
            replica.getDiskState(),
            replica.fencing.getIncarnations(),
            replica.getForkPoint(),
            log.getCommittedMembership(),
            log.getMembership(),
            isConfirmedLearner));
  }

  void handleCatchUpRequest(int from, RaftMessage.CatchUpRequest request) {
    LogSender previous = streams.get(from);
    boolean isRepeated = previous != null && previous.catchUpId == request.catchUpId();
    if (isRepeated
        || replica.getLeadership() != null
        || !replica.state.isComplete()
        || log.getLastPosition().isBefore(request.target())) {
      return;
    }
    if (previous != null) {
      previous.close();
    }
    LogSender stream = new LogSender(replica, from, request.catchUpId());
    streams.put(from, stream);
    stream.sendHeartbeat();
  }

  void handleReply(int from, RaftMessage.StreamReply reply) {
    LogSender stream = streams.get(from);
    if (stream != null && stream.catchUpId == reply.header().catchUpId()) {
      stream.handleReply(reply);
    }
  }

  void tick() {
    for (Iterator<LogSender> iterator = streams.values().iterator(); iterator.hasNext(); ) {
      LogSender stream = iterator.next();
      if (stream.getSilenceMs() > Timeouts.UNRESPONSIVE_MS) {
        stream.close();
        iterator.remove();
      } else {
        stream.tick();
      }
    }
  }

  /** Must precede any truncation or loss of state: a stream copies a log that only grows. */
  void closeStreams() {
    streams.values().forEach(LogSender::close);
    streams.clear();
  }
}
