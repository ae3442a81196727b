package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/** {@code FEED.READ} through Jedis, a stock Redis client. */
abstract class FeedReadScenarios {
  private record Page(String cursor, List<String> commits) {}

  private final LocalCluster cluster;
  private Jedis reader;
  private Jedis writer;

  FeedReadScenarios(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void startFeed() {
    setRetention(Duration.ofHours(1));
    reader = connect(1);
    writer = connect(2);
  }

  @AfterEach
  void stopFeed() {
    reader.close();
    writer.close();
    setRetention(Duration.ZERO);
  }

  @Test
  void pagesHaveEachSelectedCommitOnceOnAnyServer() {
    String cursor = readPage(reader, "$").cursor();
    for (int i = 0; i < 10; i++) {
      writer.mset("feed:a" + i, "1", "feed:b" + i, "2", "feed:hidden" + i, "3");
    }

    List<String> commits = new ArrayList<>();
    for (int i = 0; commits.size() < 10; i++) {
      Page page =
          readPage(
              i % 3 == 2 ? writer : reader,
              cursor + " PREFIX feed:a PREFIX feed:b COUNT 3 BLOCK 30000");
      assertThat(page.commits()).hasSizeBetween(1, 3);
      commits.addAll(page.commits());
      cursor = page.cursor();
    }

    for (int i = 0; i < 10; i++) {
      assertThat(commits.get(i))
          .startsWith("{\"type\":\"commit\",")
          .contains("{\"op\":\"put\",\"key\":\"feed:a" + i + "\",\"value\":\"1\"}", "feed:b" + i)
          .doesNotContain("hidden");
    }
    assertThat(readPage(reader, cursor + " PREFIX feed:").commits()).isEmpty();
  }

  @Test
  void blockWaitsForACommitOrItsTimeout() {
    Page empty = readPage(reader, "$ PREFIX feed:late BLOCK 200");
    CompletableFuture<Page> next =
        CompletableFuture.supplyAsync(
            () -> readPage(reader, empty.cursor() + " PREFIX feed:late BLOCK 0"));

    writer.incrBy("feed:late", 5);

    assertThat(empty.commits()).isEmpty();
    assertThat(next.join().commits()).singleElement().asString().contains("feed:late");
  }

  @Test
  void errorOfAnIdleReaderIsNotReportedLater() {
    String cursor = readPage(reader, "$").cursor();
    setRetention(Duration.ZERO);
    // Meanwhile, the idle reader learns that the feed is off.
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
    setRetention(Duration.ofHours(1));

    assertThatThrownBy(() -> readPage(reader, cursor + " BLOCK 30000"))
        .hasMessageStartingWith("ERR the cursor");
  }

  @Test
  void badArgumentsAndAFeedThatIsOffAreErrors() {
    String cursor = readPage(reader, "$").cursor();

    assertThatThrownBy(() -> readPage(reader, "1" + cursor)).hasMessageContaining("not a cursor");
    assertThatThrownBy(() -> readPage(reader, new FeedCursor(1, 1).toString()))
        .hasMessageStartingWith("ERR the cursor is of cluster");
    assertThatThrownBy(() -> readPage(reader, "$ COUNT 0")).hasMessageStartingWith("ERR COUNT");
    assertThatThrownBy(() -> readPage(reader, "$ PARTITION 2 2"))
        .hasMessageStartingWith("ERR partition index");
    FeedCursor old = new FeedCursor(FeedCursor.parseText(cursor).clusterId(), 1);
    assertThatThrownBy(() -> readPage(reader, old + " BLOCK 30000"))
        .hasMessageStartingWith("ERR the cursor");
    setRetention(Duration.ZERO);
    assertThatThrownBy(() -> readPage(reader, "$"))
        .hasMessageStartingWith("ERR the change feed is off");
  }

  private static Page readPage(Jedis connection, String arguments) {
    List<?> reply =
        (List<?>)
            connection.sendCommand(() -> SafeEncoder.encode("FEED.READ"), arguments.split(" ", -1));
    return new Page(
        SafeEncoder.encode((byte[]) reply.get(0)),
        ((List<?>) reply.get(1)).stream().map(line -> SafeEncoder.encode((byte[]) line)).toList());
  }

  private Jedis connect(int serverId) {
    return new Jedis(
        HostAndPort.from(cluster.getServer(serverId).respAddress()),
        DefaultJedisClientConfig.builder().timeoutMillis(60_000).build());
  }

  private void setRetention(Duration retention) {
    try (ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      client.getFeedAdmin().setRetention(retention);
    }
  }
}
