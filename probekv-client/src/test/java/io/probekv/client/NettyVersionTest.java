package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.Version;
import org.junit.jupiter.api.Test;

/** The build runs this on its own Netty, and again on Netty 4.1. */
class NettyVersionTest extends FakeClusterFixture {
  @Test
  void transactionCommits() {
    assertThat(Version.identify().values())
        .extracting(Version::artifactVersion)
        .isNotEmpty()
        .allMatch(
            version -> version.startsWith(System.getProperty("expectedNettyVersion", "4.2.")));
    assertThat(client.runTransaction(FakeClusterFixture::incrementCounter)).isEqualTo(1);
    assertThat(listSentWrites()).hasSize(1);
  }
}
