package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Timeout;

/** Runs the RESP and Java client scenarios on one cluster of six server processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientProtocolsTest {
  private static LocalCluster sharedCluster;

  @BeforeAll
  static void startCluster() throws IOException {
    sharedCluster = LocalCluster.startTemporary(ClusterSettings.createSmall(6, 12));
  }

  @AfterAll
  static void stopCluster() {
    try (LocalCluster cluster = sharedCluster) {
      assertThat(cluster.getServers()).allMatch(server -> cluster.isRunning(server.id()));
    }
  }

  @Nested
  class RespCommands extends RespCommandScenarios {
    RespCommands() {
      super(sharedCluster);
    }
  }

  @Nested
  class RespLocking extends RespLockingScenarios {
    RespLocking() {
      super(sharedCluster);
    }
  }

  @Nested
  class RespBadInput extends RespBadInputScenarios {
    RespBadInput() {
      super(sharedCluster);
    }
  }

  @Nested
  class StockClient extends StockClientScenarios {
    StockClient() {
      super(sharedCluster);
    }
  }

  @Nested
  class JavaClient extends JavaClientScenarios {
    JavaClient() {
      super(sharedCluster);
    }
  }

  @Nested
  class FeedRead extends FeedReadScenarios {
    FeedRead() {
      super(sharedCluster);
    }
  }
}
