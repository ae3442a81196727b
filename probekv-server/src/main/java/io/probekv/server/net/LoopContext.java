package io.probekv.server.net;

import io.probekv.core.auth.ReportFilter;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.security.Authenticator;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What the connections of one loop use of the server. */
public final class LoopContext {
  /** The parts that exist once the server is a member of a cluster. */
  public record Member(
      long clusterId,
      int serverId,
      IntSupplier clusterVersion,
      Coordinator coordinator,
      PeerTransport transport) {}

  /**
   * Answers requests that belong to no transaction. It is called, and replies, on the context's
   * loop.
   */
  public interface AdminHandler {
    void handleRequest(
        LoopContext context, Request request, ReportFilter filter, Consumer<Reply> onReply);
  }

  private final ServerLoop loop;
  private final Authenticator authenticator;
  private final AdminHandler adminHandler;
  private final BufferBudget bufferBudget;
  private volatile @Nullable Member member;

  public LoopContext(ServerLoop loop, Authenticator authenticator, AdminHandler adminHandler) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.adminHandler = adminHandler;
    bufferBudget = new BufferBudget(loop.getMemory(), loop.getLoopCount());
  }

  public ServerLoop getLoop() {
    return loop;
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  public BufferBudget getBufferBudget() {
    return bufferBudget;
  }

  public void setMember(Member member) {
    this.member = member;
  }

  /** Returns null until the loop's state machines run. Any thread may call it. */
  public @Nullable Member findMember() {
    return member;
  }

  public @Nullable Coordinator findCoordinator() {
    Member current = member;
    return current == null ? null : current.coordinator();
  }

  /**
   * Returns the version at which requests are read, so that a newer client cannot make the cluster
   * store what a rollback could not read.
   */
  int getRequestVersion() {
    Member current = member;
    return current == null
        ? ClusterVersions.getNewestSupported()
        : current.clusterVersion().getAsInt();
  }

  /** See {@link ServerLoop#beginTurn}. */
  public void beginTurn() {
    loop.beginTurn();
  }

  /** See {@link ServerLoop#runAtFlush}. */
  public void runAtFlush(Runnable task) {
    loop.runAtFlush(task);
  }

  /** Returns why a client that expects {@code clusterId}, or any if 0, is refused; or null. */
  Reply.@Nullable Failure checkClusterId(long clusterId) {
    Member current = findMember();
    return current == null || clusterId == 0 || clusterId == current.clusterId()
        ? null
        : Reply.Failure.of(
            ErrorCode.ERR,
            FailureReason.WRONG_CLUSTER,
            "the server belongs to cluster "
                + ClusterMap.formatClusterId(current.clusterId())
                + ", not "
                + ClusterMap.formatClusterId(clusterId));
  }

  void handleAdminRequest(Request request, ReportFilter filter, Consumer<Reply> onReply) {
    adminHandler.handleRequest(this, request, filter, onReply);
  }
}
