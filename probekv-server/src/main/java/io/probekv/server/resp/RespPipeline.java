package io.probekv.server.resp;

import io.netty.channel.ChannelPipeline;
import io.probekv.core.node.Node;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.resp.StartGate;
import io.probekv.resp.attempt.SessionAccess;
import io.probekv.resp.scheduling.RespService;
import io.probekv.server.feed.FeedReads;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.TurnLoop;
import io.probekv.server.net.LoopContext;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** The entry point of the Redis wire protocol adapter on one loop. */
public final class RespPipeline {
  private final LoopContext context;
  private final RespService service;
  private final StartGate startGate = new StartGate();
  private final HandshakePacer handshakePacer;
  private @Nullable Node node;

  public RespPipeline(LoopContext context) {
    this.context = context;
    ServerLoop loop = context.getLoop();
    handshakePacer = new HandshakePacer(loop.getEventLoop());
    this.service =
        new RespService(
            loop,
            new SessionAccess.SessionFactory(
                loop, () -> startGate.isOpen() ? context.findCoordinator() : null),
            this::isMember,
            new SecureRandom());
  }

  /** Makes an accepted connection, which is registered with this loop, serve RESP. */
  public void install(ChannelPipeline pipeline) {
    RespConnection connection = new RespConnection(context, service, pipeline.channel());
    handshakePacer.addConnection(pipeline, connection::recordReadDelay);
    pipeline.addLast(connection);
  }

  /**
   * Returns the loop's receiver: it handles token messages, and passes the rest to {@code node}.
   */
  public TurnLoop.MessageHandler attachNode(Node node) {
    this.node = node;
    service.setRouter(node.getRouter());
    startGate.scheduleOpening(context.getLoop());
    return (senderId, message) -> {
      if (!PeerMessage.isTransactionStep(message) && message instanceof TokenMessage tokenMessage) {
        service.getTokenRouter().handleMessage(senderId, tokenMessage);
      } else {
        node.handleMessage(senderId, message);
      }
    };
  }

  /** Serves {@code FEED.READ} from now on. Is called on the loop. */
  public void attachFeed(FeedReads reads) {
    service.setFeedSource(
        (client, read, onReply) ->
            reads.startRead(
                client,
                read,
                service.getAgeClock().getAsLong(),
                reply -> context.getLoop().execute(() -> onReply.accept(reply))));
  }

  private boolean isMember(int serverId) {
    return node != null && node.getRouter().getClusterMap().findServer(serverId) != null;
  }
}
