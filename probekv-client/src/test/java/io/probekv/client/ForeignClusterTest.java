package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** After discovery, the only reachable address belongs to another cluster. */
class ForeignClusterTest extends FakeClusterFixture {
  @Test
  void sendsNoRequestToAServerThatHasNotConfirmedItsCluster() throws IOException {
    follower.pingReply = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the server is starting");
    follower.handler = request -> follower.pingReply;

    pollUntilDelayedBy("the server is starting");

    assertThat(follower.requests).isEmpty();
  }

  @Test
  void refusalDoesNotEndASubscription() throws IOException {
    follower.refusal = Reply.Failure.of(ErrorCode.ERR, "the server belongs to cluster 2, not 1");

    pollUntilDelayedBy("belongs to cluster");
  }

  private void pollUntilDelayedBy(String reason) throws IOException {
    leader.close();
    try (Subscription subscription =
        client.subscribe(FeedOptions.DEFAULT.withCursor(new FeedCursor(1, 1).toString()))) {
      while (!String.valueOf(subscription.findDelayReason()).contains(reason)) {
        subscription.poll(Duration.ofMillis(1));
      }
      assertThat(subscription.poll(Duration.ofMillis(1)).listCommits()).isEmpty();
    }
  }
}
