package io.probekv.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.ClusterReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedGraphTest {
  @Test
  void serversThatAreNotSeedsChooseTheSameArbiter() {
    ClusterReply.Unassigned firstSeed = createServer("x", "x", "y");
    ClusterReply.Unassigned secondSeed = createServer("y", "x", "y");

    assertThat(findArbiter(createServer("a", "x", "y"), firstSeed, secondSeed)).isEqualTo("x");
    assertThat(findArbiter(createServer("b", "y"), secondSeed, firstSeed)).isEqualTo("x");
  }

  @Test
  void seedsThatOtherSeedsDoNotReachAreNoArbiters() {
    assertThat(findArbiter(createServer("a", "b"), createServer("b", "a", "x"), createServer("x")))
        .isEqualTo("x");
  }

  @Test
  void aliasOfASeedLeadsToItsServer() {
    assertThat(findArbiter(createServer("y", "alias"), createServer("x", "y"))).isEqualTo("x");
  }

  private static ClusterReply.Unassigned createServer(String address, String... seeds) {
    return new ClusterReply.Unassigned("zone", address, address.hashCode(), List.of(seeds), false);
  }

  private static String findArbiter(ClusterReply.Unassigned... servers) {
    SeedGraph graph = new SeedGraph();
    graph.addAlias("alias", "x");
    return servers[graph.findArbiterIndex(List.of(servers))].address();
  }
}
