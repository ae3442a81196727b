/** Keys, messages, codecs, error codes and the cluster map. */
module io.probekv.protocol {
  // The codec reads @Nullable at run time.
  requires transitive org.jspecify;

  exports io.probekv.protocol;
  exports io.probekv.protocol.backup;
  exports io.probekv.protocol.client;
  exports io.probekv.protocol.cluster;
  exports io.probekv.protocol.control;
  exports io.probekv.protocol.feed;
  exports io.probekv.protocol.peer;
  exports io.probekv.protocol.retry;
  exports io.probekv.protocol.snapshot;
  exports io.probekv.protocol.stripe;
  exports io.probekv.protocol.wire;
}
