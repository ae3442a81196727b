package io.probekv.server.net;

import io.micrometer.core.instrument.FunctionCounter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.TokenMessage;
import java.util.List;

/** Counts the messages that one loop sends to other servers, by family. */
final class MessageCounters {
  private static final List<String> FAMILIES =
      List.of("raft", "shard", "coordinator", "detector", "placement");
  private final long[] counts = new long[FAMILIES.size()];

  MessageCounters(Loop loop) {
    for (String family : FAMILIES) {
      int index = FAMILIES.indexOf(family);
      FunctionCounter.builder("probekv.messages.sent", counts, values -> (double) values[index])
          .tags("family", family, "loop", Integer.toString(loop.getLoopIndex()))
          .register(loop.getMeters());
    }
  }

  void countMessage(PeerMessage message) {
    counts[getFamilyIndex(message)]++;
  }

  List<InspectReply.MessageCount> getCounts() {
    return FAMILIES.stream()
        .map(family -> new InspectReply.MessageCount(family, counts[FAMILIES.indexOf(family)]))
        .toList();
  }

  private static int getFamilyIndex(PeerMessage message) {
    if (message instanceof ShardMessage) {
      return 1;
    }
    if (message instanceof CoordinatorMessage || message instanceof TokenMessage) {
      return 2;
    }
    if (message instanceof RaftMessage) {
      return 0;
    }
    return message instanceof DetectorMessage ? 3 : 4;
  }
}
