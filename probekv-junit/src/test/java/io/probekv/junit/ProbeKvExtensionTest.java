package io.probekv.junit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ProbeKvExtension.class)
final class ProbeKvExtensionTest {
  private static final List<TestStore> EARLIER_STORES = new ArrayList<>();

  private final ProbeKvClient client;

  ProbeKvExtensionTest(ProbeKvClient client) {
    this.client = client;
  }

  /** The last stores start after the first was deleted, and reuse ports. */
  @RepeatedTest(5)
  void eachTestHasItsOwnEmptyStore(TestStore store) throws IOException {
    assertThat(EARLIER_STORES).noneMatch(earlier -> earlier.getCluster().isRunning(1));
    EARLIER_STORES.add(store);
    assertThat(EARLIER_STORES.stream().map(TestStore::getRespAddress).distinct())
        .hasSizeLessThan(5);
    assertThat(store.getClient()).isSameAs(client);
    assertThat(client.getOutcome("payment")).isNull();

    client.execute("payment", new Operations().add("balance", 5));

    URI address = URI.create("redis://" + store.getRespAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.getOutputStream().write("GET balance\r\nQUIT\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream()).asString(US_ASCII).isEqualTo("$1\r\n5\r\n+OK\r\n");
    }
  }
}
