package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  private final List<Channel> channels = new ArrayList<>();
  private int fileCount = 100;
  private final ConnectionBudget budget =
      new ConnectionBudget(DESCRIPTOR_LIMIT, this::countDescriptors);

  @Test
  void leaksOnAllPortsLeaveRoomForFilesToDouble() {
    fileCount = 300;
    leakConnections(budget::admitToRespPort);
    leakConnections(budget::admitToMainPort);
    leakConnections(budget::admitToHttpPort);

    assertThat(countDescriptors()).isBetween(DESCRIPTOR_LIMIT / 2L, DESCRIPTOR_LIMIT - 300L);
  }

  @Test
  void leakOnOnePortLeavesTransactionsOnTheOther() {
    leakConnections(budget::admitToRespPort);

    assertThat(ConnectionBudget.getTransactionRefusal(openChannel(budget::admitToMainPort)))
        .isEmpty();
  }

  @Test
  void fullMainPortKeepsPeersAndAdmitsOperators() {
    leakConnections(budget::admitToMainPort);
    Channel peer = openChannel(budget::admitToMainPort);
    ConnectionBudget.exemptPeer(peer);
    leakConnections(budget::admitToMainPort);
    Channel operator = openChannel(budget::admitToMainPort);

    assertThat(peer.isOpen()).isTrue();
    assertThat(operator.isOpen()).isTrue();
    assertThat(ConnectionBudget.getTransactionRefusal(operator)).contains("1024 file descriptors");
  }

  private long countDescriptors() {
    return fileCount + channels.stream().filter(Channel::isOpen).count();
  }

  private void leakConnections(Predicate<Channel> admission) {
    for (int index = 0; index < 2 * DESCRIPTOR_LIMIT; index++) {
      openChannel(admission);
    }
  }

  private Channel openChannel(Predicate<Channel> admission) {
    Channel channel = new EmbeddedChannel();
    channels.add(channel);
    assertThat(admission.test(channel)).isEqualTo(channel.isOpen());
    return channel;
  }
}
