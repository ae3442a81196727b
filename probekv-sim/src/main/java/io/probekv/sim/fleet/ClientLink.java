package io.probekv.sim.fleet;

import io.probekv.core.node.Node;
import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.SimLoop;
import io.probekv.sim.client.SimClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a {@link FleetServer}. As in TCP, nothing is delivered after a lost
 * packet, and a silent peer is probed until it answers with a reset.
 */
final class ClientLink implements SimClient.Link {
  private static final long PROBE_INTERVAL_MS = 1000;

  /** The type under which probes, closes and resets are counted. */
  private interface TcpControl {}

  private final Machine clientMachine;
  private final SimLoop clientLoop;
  private final FleetServer server;
  private final SimLoop serverLoop;
  private final ReplySink replies;
  private final Runnable onReset;

  // Used on the client's machine.
  private long sentRequestCount;
  private long receivedReplyCount;
  private boolean isClosed;

  // Used on the server's machine.
  private long receivedRequestCount;
  private long sentReplyCount;
  private @Nullable ClientSession session;

  ClientLink(
      Machine clientMachine,
      SimLoop clientLoop,
      FleetServer server,
      ReplySink replies,
      Runnable onReset) {
    this.clientMachine = clientMachine;
    this.clientLoop = clientLoop;
    this.server = server;
    this.serverLoop = server.getLoop();
    this.replies = replies;
    this.onReset = onReset;
    scheduleProbe();
  }

  @Override
  public void sendRequest(long requestId, Request request) {
    sendToServer(
        request.getClass(),
        sentRequestCount++,
        () -> {
          receivedRequestCount++;
          handleRequest(requestId, request);
        });
  }

  @Override
  public void close() {
    isClosed = true;
    sendToServer(TcpControl.class, sentRequestCount, this::closeSession);
  }

  private void scheduleProbe() {
    long replyCount = receivedReplyCount;
    boolean isWaiting = replyCount < sentRequestCount;
    clientMachine.simulator.scheduleMs(
        PROBE_INTERVAL_MS,
        () -> {
          if (isClosed) {
            return;
          }
          if (isWaiting && replyCount == receivedReplyCount) {
            clientLoop.submitTask(() -> sendToServer(TcpControl.class, sentRequestCount, () -> {}));
          }
          scheduleProbe();
        });
  }

  private void sendToServer(Class<?> type, long sequence, Runnable task) {
    clientMachine
        .getSocket(server.machine)
        .sendClientMessage(
            type,
            () ->
                server
                    .getLoop()
                    .submitTask(
                        () -> {
                          if (server.getLoop() == serverLoop && sequence == receivedRequestCount) {
                            task.run();
                          } else {
                            closeSession();
                            sendToClient(TcpControl.class, onReset);
                          }
                        }));
  }

  private void handleRequest(long requestId, Request request) {
    Node node = server.server.getNode(0);
    if (session == null) {
      session = node.getCoordinator().openSession(this::sendReply);
    }
    if (request instanceof TxnRequest txnRequest) {
      session.prefetchRequests(List.of(txnRequest));
      session.handleRequest(requestId, txnRequest);
    } else {
      node.handleClusterRequest((ClusterRequest) request, reply -> sendReply(requestId, reply));
    }
  }

  private void sendReply(long requestId, Reply reply) {
    long sequence = sentReplyCount++;
    sendToClient(
        reply.getClass(),
        () -> {
          if (sequence == receivedReplyCount) {
            receivedReplyCount++;
            replies.sendReply(requestId, reply);
          } else {
            onReset.run();
          }
        });
  }

  private void sendToClient(Class<?> type, Runnable task) {
    server
        .machine
        .getSocket(clientMachine)
        .sendClientMessage(type, () -> clientLoop.submitTask(task));
  }

  private void closeSession() {
    if (session != null) {
      serverLoop.submitTask(session::close);
    }
  }
}
