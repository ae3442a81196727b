package io.probekv.server.resp;

import io.netty.channel.ChannelPipeline;
import io.probekv.server.net.LoopContext;

/** The entry point of the Redis wire protocol adapter. */
public final class RespPipeline {
  private RespPipeline() {}

  /**
   * Makes an accepted connection, which is registered with the loop of {@code context}, serve RESP.
   */
  public static void install(ChannelPipeline pipeline, LoopContext context) {
    pipeline.addLast(new RespConnection(context, pipeline.channel()));
  }
}
