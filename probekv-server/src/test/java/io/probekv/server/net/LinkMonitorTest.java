package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import org.junit.jupiter.api.Test;

class LinkMonitorTest {
  private static final PeerMessage SEARCH = new ShardMessage.FindLeader(1, 0);
  private static final PeerMessage DECISION =
      new ShardMessage.Decide(1, new TxnId(1, 0, 1, 1), 1, 1);

  private final LinkMonitor monitor = new LinkMonitor();

  @Test
  void linkThatDeliversOtherMessagesIsNotSilent() {
    assertThat(monitor.tryStartPing(SEARCH, 1000)).isTrue();
    monitor.recordInput(1150);
    assertThat(monitor.isUnresponsive(1349)).isFalse();
    assertThat(monitor.isUnresponsive(1350)).isTrue();
  }

  @Test
  void raftMessagesStartPingsOnlyAfterASecondWithoutInput() {
    PeerMessage message = new RaftMessage.MembershipCheck(1, 1);
    monitor.recordInput(1000);
    assertThat(monitor.tryStartPing(message, 1999)).isFalse();
    assertThat(monitor.tryStartPing(message, 2000)).isTrue();
    assertThat(monitor.getUnansweredMs(5000)).isEqualTo(3000);
  }

  @Test
  void linkWithRecentInputNeedsNoPing() {
    monitor.recordInput(1000);

    assertThat(monitor.tryStartPing(SEARCH, 1199)).isFalse();
    assertThat(monitor.tryStartPing(SEARCH, 1200)).isTrue();
  }

  @Test
  void ordinaryCommitTrafficSendsNoPing() {
    assertThat(monitor.tryStartPing(DECISION, 1000)).isFalse();
    assertThat(monitor.isUnresponsive(9000)).isFalse();
  }

  @Test
  void unansweredPingsMakeTheLinkSilentUntilOneIsAnswered() {
    assertThat(monitor.tryStartPing(SEARCH, 1000)).isTrue();
    assertThat(monitor.tryStartPing(SEARCH, 1050)).isFalse();
    assertThat(monitor.tryStartPing(DECISION, 1100)).isTrue();
    assertThat(monitor.isUnresponsive(1199)).isFalse();
    assertThat(monitor.isUnresponsive(1200)).isTrue();
    monitor.recordReply();
    assertThat(monitor.isUnresponsive(1300)).isFalse();
  }
}
