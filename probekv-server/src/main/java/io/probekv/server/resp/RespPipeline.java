package io.probekv.server.resp;

import io.netty.channel.ChannelPipeline;
import io.probekv.server.net.LoopContext;
import io.probekv.server.security.Role;

/** The entry point of the Redis wire protocol adapter on one loop. */
public final class RespPipeline {
  private final LoopContext context;
  private final GroupCommitter groupCommitter;

  public RespPipeline(LoopContext context) {
    this.context = context;
    this.groupCommitter =
        new GroupCommitter(() -> new SessionAccess(context, () -> Role.READ_WRITE, () -> {}));
  }

  /** Makes an accepted connection, which is registered with this loop, serve RESP. */
  public void install(ChannelPipeline pipeline) {
    pipeline.addLast(new RespConnection(context, groupCommitter, pipeline.channel()));
  }
}
