/** Frames and request connections. Applications do not use this module directly. */
@SuppressWarnings("module") // The client is compiled later.
module io.probekv.transport {
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.transport;
  requires io.probekv.protocol;
  // Netty 4.1 needs it, and has no descriptors that say so.
  requires java.logging;

  exports io.probekv.transport to
      io.probekv.client;
}
