package io.probekv.bench.responder;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.transport.FrameWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers one connection: every balance is constant, no record exists, and commits succeed. */
final class ResponderHandler extends SimpleChannelInboundHandler<WireReader> {
  private static final byte[] BALANCE =
      Decimals.formatLong(AccountKind.CUSTOMER.getInitialBalance());
  private final int serverId;
  private final ClusterMap map;
  private final FrameWriter writer;
  private boolean hasHandshake;

  ResponderHandler(int serverId, ClusterMap map, FrameWriter writer) {
    this.serverId = serverId;
    this.map = map;
    this.writer = writer;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WireReader frame) {
    if (!hasHandshake) {
      Handshake.read(frame);
      hasHandshake = true;
    }
    while (frame.hasRemaining()) {
      WireWriter output = writer.beginMessage();
      output.writeVarLong(frame.readVarLong());
      Reply.CODEC.write(output, createReply(Request.CODEC.read(frame)));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    writer.flush();
  }

  private Reply createReply(Request request) {
    if (request instanceof TxnRequest.Read read) {
      // With an identity, the client sends later lock requests to their shard's leader.
      return createValues(
          read.keys(),
          read.begin() == null
              ? null
              : new AttemptIdentity(new TxnId(serverId, 0, 1, read.handle()), 1));
    } else if (request instanceof TxnRequest.TryLock lock) {
      return new TxnReply.Locked(createValues(lock.keys(), null), 1);
    } else if (request instanceof TxnRequest.Get get) {
      return createValues(get.keys(), null);
    } else if (request instanceof TxnRequest.Ping) {
      return new TxnReply.Pong(map.shards().size() / map.servers().size(), getTimestamp());
    } else if (request instanceof ClusterRequest.GetMap) {
      return new ClusterReply.CurrentMap(serverId, map);
    }
    return new Reply.Ok();
  }

  private static TxnReply.Values createValues(List<Key> keys, @Nullable AttemptIdentity attempt) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (Key key : keys) {
      values.add(Accounts.parseRecordNumber(key) == Accounts.NO_MATCH ? BALANCE : null);
    }
    return new TxnReply.Values(
        values, 0, false, ValueKind.ALL_PLAIN, TxnReply.Values.NO_TTLS, attempt);
  }

  private static long getTimestamp() {
    return 1000 * System.currentTimeMillis();
  }
}
