package io.probekv.resp.feed;

import io.probekv.core.txn.Coordinator;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.RespValue;
import java.util.function.Consumer;

/** Executes the {@code FEED.READ} commands of one loop. */
public interface FeedSource {
  /** The source of a server that is not yet a member of a cluster. */
  FeedSource NOT_STARTED =
      (client, read, onReply) -> {
        onReply.accept(RespValue.encodeReply(Coordinator.NOT_STARTED));
        return () -> {};
      };

  /** Starts {@code read}, and returns what cancels it. {@code onReply} runs on the loop. */
  Runnable startRead(ClientIdentity client, FeedRead read, Consumer<RespValue> onReply);
}
