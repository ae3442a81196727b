package io.probekv.core.replication.stream;

import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.protocol.peer.RaftMessage;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/** Streams the log of a replica that does not lead to the recovering members that ask for it. */
public final class CatchUpStreams {
  private final RaftLog log;
  private final StreamSource source;
  private final Map<Integer, LogSender> streams = new TreeMap<>();

  public CatchUpStreams(StreamSource source) {
    log = source.state.log();
    this.source = source;
  }

  public void handleCatchUpRequest(int from, RaftMessage.CatchUpRequest request) {
    LogSender previous = streams.get(from);
    boolean isRepeated = previous != null && previous.catchUpId == request.catchUpId();
    if (isRepeated
        || !source.appliedState.isComplete()
        || log.getLastPosition().isBefore(request.target())) {
      return;
    }
    if (previous != null) {
      previous.close();
    }
    LogSender stream = new LogSender(source, from, request.catchUpId());
    streams.put(from, stream);
    stream.sendHeartbeat();
  }

  public void handleReply(int from, RaftMessage.StreamReply reply) {
    LogSender stream = streams.get(from);
    if (stream != null && stream.catchUpId == reply.header().catchUpId()) {
      stream.handleReply(reply);
    }
  }

  public void tick() {
    for (Iterator<LogSender> iterator = streams.values().iterator(); iterator.hasNext(); ) {
      LogSender stream = iterator.next();
      if (stream.getReplyAgeMs() > Timeouts.UNRESPONSIVE_MS) {
        stream.close();
        iterator.remove();
      } else {
        stream.tick();
      }
    }
  }

  /** Must precede any truncation or loss of state: a stream copies a log that only grows. */
  public void closeStreams() {
    streams.values().forEach(LogSender::close);
    streams.clear();
  }
}
