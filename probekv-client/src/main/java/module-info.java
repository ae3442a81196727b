/** The Java client. */
module io.probekv.client {
  requires transitive io.netty.handler;
  requires transitive io.probekv.protocol;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.common;
  requires io.netty.transport;
  // Netty 4.1 needs it, and has no descriptors that say so.
  requires java.logging;

  exports io.probekv.client;
  exports io.probekv.client.feed;
}
