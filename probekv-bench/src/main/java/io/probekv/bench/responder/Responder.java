package io.probekv.bench.responder;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.Handshake;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.ClientTls;
import io.probekv.transport.FrameDecoder;
import io.probekv.transport.FrameWriter;
import io.probekv.transport.TlsHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * A process that imitates a cluster's client protocol on loopback, so that the load generator's own
 * capacity can be measured. It locks and stores nothing.
 */
public final class Responder {
  private static final String HOST = "127.0.0.1";
  private final CompletableFuture<ClusterMap> map = new CompletableFuture<>();
  private final EventLoopGroup loops =
      ClientThreads.createLoops(Runtime.getRuntime().availableProcessors());
  private final @Nullable SSLContext sslContext;

  private Responder(@Nullable SSLContext sslContext) {
    this.sslContext = sslContext;
  }

  /**
   * Takes the server count, the loops per server and optionally a TLS directory. Prints the first
   * server's address, and exits at the end of standard input.
   */
  public static void main(String[] arguments) throws IOException {
    Responder responder =
        new Responder(
            arguments.length > 2 ? ClientTls.loadContext(Path.of(arguments[2])).context() : null);
    System.out.println(
        responder.startServers(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1])));
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  /** Each loop leads one shard, so a client opens as many connections as to a real cluster. */
  private String startServers(int serverCount, int loopCount) {
    List<ServerInfo> servers = new ArrayList<>();
    for (int serverId = 1; serverId <= serverCount; serverId++) {
      servers.add(new ServerInfo(serverId, "a", HOST + ":" + openListener(serverId)));
    }
    int shardCount = serverCount * loopCount;
    List<ShardInfo> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      int leaderId = 1 + i / loopCount;
      shards.add(
          new ShardInfo(
              i + 1,
              Key.SLOT_COUNT * i / shardCount,
              Key.SLOT_COUNT * (i + 1) / shardCount,
              List.of(leaderId),
              leaderId));
    }
    map.complete(new ClusterMap(1, 1, servers, shards, List.of(1)));
    return servers.get(0).address();
  }

  /** Returns the port. */
  private int openListener(int serverId) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, serverId);
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private void addHandlers(Channel channel, int serverId) {
    if (sslContext != null) {
      SSLEngine engine = sslContext.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new TlsHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(Handshake.MAX_FRAME_BYTES),
            new ResponderHandler(serverId, map.join(), new FrameWriter(channel)));
  }
}
