package io.probekv.sim.client;

import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.ReplyFilter;
import io.probekv.core.auth.Role;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.sim.cluster.SimConnection;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One request whose replies pass the production filter of a user with key patterns. */
final class FilteredCall {
  private static final long REQUEST_ID = 1;

  private final SimConnection connection;
  private final Consumer<Reply> onReply;
  private final ReplyFilter filter;

  FilteredCall(
      SimConnection connection,
      KeyPatterns patterns,
      RandomGenerator random,
      Consumer<Reply> onReply) {
    this.connection = connection;
    this.onReply = onReply;
    Grant grant = new Grant("limited", Role.ADMIN, "", patterns, false);
    filter =
        Objects.requireNonNull(
            new AccessGuard(grant, "", AuditLog.NONE)
                .createReplyFilter(
                    random, (requestId, scan) -> connection.sendRequest(scan, this::handleReply)));
  }

  void sendRequest(Request request) {
    filter.recordRequest(REQUEST_ID, request);
    connection.sendRequest(request, this::handleReply);
  }

  private void handleReply(Reply unfiltered) {
    Reply reply = filter.filterReply(REQUEST_ID, unfiltered);
    if (reply != null) {
      onReply.accept(reply);
    }
  }
}
