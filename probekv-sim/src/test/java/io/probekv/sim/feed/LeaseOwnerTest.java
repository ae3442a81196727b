package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.internal.FeedTransport;
import io.probekv.client.internal.ShardControl;
import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.Role;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.sim.cluster.SimServer;
import io.probekv.transport.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Only its owner or an admin ends a lease, and no user can take all leases. */
final class LeaseOwnerTest extends FeedFixture {
  private static final String ADMIN = "admin";

  @Test
  void otherUserCannotEndOrTakeOverALeaseAfterARestart() {
    assertThat(setLease("owner", 1, true)).isEmpty();
    assertThat(setLease(ADMIN, 2, true)).isEmpty();
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);

    for (long leaseId = 1; leaseId <= 2; leaseId++) {
      assertThat(setLease("other", leaseId, true)).isEmpty();
      assertThat(setLease("other", leaseId, false)).contains("permission denied");
    }

    assertThat(fetchSummary().leaseCount()).isEqualTo(2);
    assertThat(setLease("owner", 1, false)).isEmpty();
    assertThat(fetchSummary().leaseCount()).isEqualTo(1);
  }

  @Test
  void usersLeaveLeasesForEachOtherAndForAdmins() {
    long leaseId = 0;
    for (String user : List.of("a", "b", "c")) {
      for (int i = 0; i < 16; i++) {
        assertThat(setLease(user, ++leaseId, true)).isEmpty();
      }
      assertThat(setLease(user, 100, true)).contains("limit of 16");
    }

    assertThat(setLease("d", 100, true)).contains("limit of 48");
    assertThat(setLease(ADMIN, 100, true)).isEmpty();
    assertThat(setLease(ADMIN, 1, false)).isEmpty();
    assertThat(setLease("d", 101, true)).isEmpty();
  }

  /** Returns the first shard's error message, or the empty string. */
  private String setLease(String user, long leaseId, boolean isHeld) {
    Role role = user.equals(ADMIN) ? Role.ADMIN : Role.READ_ONLY;
    Request request =
        new AccessGuard(new Grant(user, role, ""), "", AuditLog.NONE)
            .restrictRequest(new ClusterRequest.Feed(0, new FeedRequest.SetLease(leaseId, isHeld)));
    CompletableFuture<String> error = new CompletableFuture<>();
    FeedTransport transport = ShardControl.of(client).getTransport();
    FeedTransport.Listener listener =
        new FeedTransport.Listener() {
          @Override
          public void onResult(ClusterReply reply, Connection connection) {
            error.complete("");
          }

          @Override
          public boolean onFailure(Reply.Failure failure) {
            return failure.code() != ErrorCode.ERR || !error.complete(failure.message());
          }
        };
    transport.execute(() -> transport.sendRequest(0, (ClusterRequest) request, listener));
    return clients.awaitResult(error);
  }
}
