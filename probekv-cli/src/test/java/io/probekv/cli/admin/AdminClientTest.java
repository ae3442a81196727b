package io.probekv.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.ClientOptions;
import io.probekv.protocol.client.ClusterRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AdminClientTest {
  @Test
  void closingAnUnansweredConnectionDoesNotEndTheCall() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      AdminClient client =
          new AdminClient(
              List.of("127.0.0.1:" + silent.getLocalPort()),
              ClientOptions.DEFAULT.withConnectionTimeout(Duration.ofMinutes(1)));
      Duration timeout = Duration.ofSeconds(AdminClient.MAX_OPEN_CONNECTIONS + 1);

      assertThatThrownBy(() -> client.callUntilCompleted(new ClusterRequest.Split(1), timeout))
          .hasMessageContaining("did not complete within");
    }
  }
}
