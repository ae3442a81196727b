package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * After discovery, every address belongs to another cluster. An unreachable address would replace
 * the delay reason after 50 ms, before the test may have read it.
 */
class ForeignClusterTest extends FakeClusterFixture {
  @Test
  void sendsNoRequestToAServerThatHasNotConfirmedItsCluster() throws IOException {
    for (FakeServer server : List.of(leader, follower)) {
      server.pingReply = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the server is starting");
      server.handler = request -> server.pingReply;
    }

    pollUntilDelayedBy("the server is starting");

    assertThat(leader.requests).isEmpty();
    assertThat(follower.requests).isEmpty();
  }

  @Test
  void refusalDoesNotEndASubscription() throws IOException {
    follower.refusal = Reply.Failure.of(ErrorCode.ERR, "the server belongs to cluster 2, not 1");
    leader.refusal = follower.refusal;

    pollUntilDelayedBy("belongs to cluster");
  }

  private void pollUntilDelayedBy(String reason) throws IOException {
    leader.closeConnections();
    try (Subscription subscription =
        client.subscribe(FeedOptions.DEFAULT.withCursor(new FeedCursor(1, 1).toString()))) {
      while (!String.valueOf(subscription.findDelayReason()).contains(reason)) {
        subscription.poll(Duration.ofMillis(1));
      }
      assertThat(subscription.poll(Duration.ofMillis(1)).listCommits()).isEmpty();
    }
  }
}
