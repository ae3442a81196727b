package io.probekv.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.Role;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.PeerVersionException;
import io.probekv.protocol.wire.WireReader;
import io.probekv.transport.FrameDecoder;
import io.probekv.transport.FrameWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Authenticates an accepted connection on the main port, and moves it to the loop that serves it.
 */
public final class HandshakeHandler extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_SECONDS = 10;
  private final Channel channel;
  private final List<LoopContext> loops;
  private final ClientLoopSelector loopSelector;
  private final boolean isStandalone;

  /** Frames that were read together with the handshake. */
  private final List<Object> earlyFrames = new ArrayList<>();

  private final Future<?> timeout;
  private boolean hasHandshake;

  private HandshakeHandler(
      Channel channel,
      List<LoopContext> loops,
      ClientLoopSelector loopSelector,
      boolean isStandalone) {
    this.loopSelector = loopSelector;
    this.isStandalone = isStandalone;
    this.channel = channel;
    this.loops = loops;
    timeout =
        channel
            .eventLoop()
            .schedule(() -> ChannelErrors.closeChannel(channel), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  public static void acceptChannel(
      Channel channel,
      List<LoopContext> loops,
      ClientLoopSelector loopSelector,
      boolean isStandalone) {
    loops.get(0).getAuthenticator().secureChannelOnHello(channel);
    channel
        .pipeline()
        .addLast(
            new InputCounter(),
            new FrameDecoder(Handshake.MAX_FRAME_BYTES),
            new HandshakeHandler(channel, loops, loopSelector, isStandalone));
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (hasHandshake) {
      earlyFrames.add(frame);
      return;
    }
    hasHandshake = true;
    Handshake handshake = Handshake.read((WireReader) frame);
    // Messages may follow the handshake in its frame.
    earlyFrames.add(frame);
    if (handshake instanceof Handshake.Peer peer) {
      acceptPeer(peer);
    } else {
      acceptClient((Handshake.Client) handshake);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timeout.cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable error = cause instanceof DecoderException ? cause.getCause() : cause;
    if (error instanceof PeerVersionException) {
      ChannelErrors.closeWithWarning(channel, String.valueOf(error.getMessage()));
    } else if (error instanceof MalformedMessageException) {
      refuseClient(String.valueOf(error.getMessage()));
    } else {
      ChannelErrors.closeAfterError(channel, cause);
    }
  }

  private void acceptPeer(Handshake.Peer peer) {
    LoopContext target = loops.get(Math.floorMod(peer.loopIndex(), loops.size()));
    LoopContext.Member member = target.findMember();
    if (target.getAuthenticator().findRole(channel) != Role.SERVER) {
      target.getAuthenticator().logRefusedCertificate(channel);
      ChannelErrors.closeWithWarning(channel, "a peer needs a server certificate");
    } else if (isStandalone) {
      ChannelErrors.closeWithWarning(
          channel,
          "server "
              + peer.serverId()
              + " of cluster "
              + ClusterMap.formatClusterId(peer.clusterId())
              + " has a member at this address, but this server is --standalone. If it runs on an"
              + " old copy of that member's directory, stop it: its clients get old values");
    } else if (member == null) {
      ChannelErrors.closeChannel(channel);
    } else if (peer.clusterId() != member.clusterId()
        || peer.targetServerId() != member.serverId()
        || peer.serverId() <= 0
        || peer.serverId() == member.serverId()) {
      ChannelErrors.closeWithWarning(
          channel,
          "server "
              + peer.serverId()
              + " expected server "
              + peer.targetServerId()
              + " of cluster "
              + ClusterMap.formatClusterId(peer.clusterId())
              + ", but this is server "
              + member.serverId()
              + " of cluster "
              + ClusterMap.formatClusterId(member.clusterId()));
    } else {
      ConnectionBudget.exemptPeer(channel);
      moveToLoop(target, () -> member.transport().acceptConnection(channel, peer));
    }
  }

  private void acceptClient(Handshake.Client client) {
    LoopContext.Member member = loops.get(0).findMember();
    ClientLoopSelector.Selection selection =
        loopSelector.selectLoop(
            client.routingKey(), member != null && member.transport().isClusterLarge());
    channel.closeFuture().addListener(closed -> selection.onClosed().run());
    LoopContext target = loops.get(selection.loopIndex());
    Reply.Failure clusterError = target.checkClusterId(client.clusterId());
    Grant grant = target.getAuthenticator().findGrant(channel);
    if (grant == null) {
      target.getAuthenticator().logRefusedCertificate(channel);
      refuseClient(
          "authentication failed: the client needs the certificate of a user in users.txt");
    } else if (clusterError != null) {
      refuseClient(clusterError);
    } else {
      moveToLoop(
          target,
          () ->
              channel
                  .pipeline()
                  .addLast(
                      new ClientConnection(
                          target, channel, grant, client.clusterId(), selection.isShared())));
    }
  }

  private void refuseClient(String reason) {
    refuseClient(Reply.Failure.of(ErrorCode.ERR, reason));
  }

  private void refuseClient(Reply.Failure refusal) {
    FrameWriter writer = new FrameWriter(channel);
    ClientConnection.writeReply(writer, Handshake.REFUSAL_REQUEST_ID, refusal);
    writer.flush();
    ChannelErrors.closeWithWarning(channel, refusal.message());
  }

  private void moveToLoop(LoopContext target, Runnable installHandler) {
    timeout.cancel(false);
    Listener.moveChannel(
        channel,
        target.getLoop(),
        () -> {
          ChannelHandlerContext context = channel.pipeline().context(this);
          installHandler.run();
          earlyFrames.forEach(context::fireChannelRead);
          channel.pipeline().remove(this);
        });
  }
}
