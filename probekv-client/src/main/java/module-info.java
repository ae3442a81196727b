/** The Java client. */
module io.probekv.client {
  requires transitive io.probekv.protocol;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.transport;
  requires io.probekv.transport;

  exports io.probekv.client;
  exports io.probekv.client.feed;
}
