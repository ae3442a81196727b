package io.probekv.core.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoleTest {
  private static final List<Key> KEYS = List.of(Key.of("k"));

  @Test
  void readOnlyRoleCannotWriteOrLock() {
    assertThat(
            Role.READ_ONLY.checkRequest(new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, KEYS)))
        .isNull();
    assertThat(Role.READ_ONLY.checkRequest(new TxnRequest.Commit(1, null, List.of()))).isNull();
    assertThat(Role.READ_ONLY.checkRequest(new TxnRequest.Read(1, TxnOptions.DEFAULT, false, KEYS)))
        .contains("needs role read-write");
    assertThat(Role.READ_ONLY.checkRequest(new TxnRequest.Read(1, null, true, KEYS)))
        .contains("needs role read-write");
    assertThat(
            Role.READ_ONLY.checkRequest(
                new TxnRequest.Commit(1, null, List.of(new Write.Delete(KEYS.get(0))))))
        .contains("needs role read-write");
  }

  @Test
  void conditionsAndExecuteNeedReadWriteBecauseTheyLock() {
    Condition condition = new Condition.Absent(KEYS.get(0));
    for (Request request :
        List.of(
            new TxnRequest.Commit(1, TxnOptions.DEFAULT, List.of(), List.of(condition)),
            new TxnRequest.Execute(1, TxnOptions.DEFAULT, Key.of("id"), 0, List.of(condition)))) {
      assertThat(Role.READ_ONLY.checkRequest(request)).contains("needs role read-write");
      assertThat(Role.READ_WRITE.checkRequest(request)).isNull();
    }
  }

  @Test
  void readOnlyRoleReadsTheFeedAndTakesABackupsLease() {
    for (FeedRequest request :
        List.of(
            new FeedRequest.Read(0, FeedPosition.createAfter(1), FeedFilter.ALL, 1),
            new FeedRequest.SetLease(1, true))) {
      assertThat(Role.READ_ONLY.checkRequest(new ClusterRequest.Feed(0, request))).isNull();
    }
  }

  @Test
  void onlyAdminInspectsOrChangesCluster() {
    for (Request request :
        List.of(
            new InspectRequest.GetStatus(),
            new InspectRequest.GetLocks(1),
            new ClusterRequest.Split(5),
            new ClusterRequest.TransferLeader(1, 1),
            new ClusterRequest.Feed(0, new FeedRequest.SetRetention(0, false)),
            new ClusterRequest.FinalizeUpgrade(2),
            new ClusterRequest.Join("a", "127.0.0.1:1"))) {
      assertThat(Role.READ_WRITE.checkRequest(request)).contains("needs role admin");
      assertThat(Role.ADMIN.checkRequest(request)).isNull();
    }
  }
}
