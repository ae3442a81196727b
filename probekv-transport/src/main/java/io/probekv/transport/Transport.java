package io.probekv.transport;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;

/** An ordered stream of requests to one server, and of its replies. Used only on its loop. */
public interface Transport {
  /** Receives the events of one transport, on its loop. */
  interface Listener {
    void onConnected();

    /** Bytes have arrived, possibly less than a reply. */
    void onInput();

    /** {@link #isWritable} may have become true. */
    void onWritable();

    void onReply(long requestId, Reply reply);

    /** The transport has failed or closed. It may be called more than once. */
    void onClosed(String reason);
  }

  /** Starts to connect. The listener may be called before this returns. */
  void connect();

  /**
   * Sends {@code request} with the current batch. The transport must have connected.
   *
   * @throws io.probekv.protocol.RequestException if it cannot be encoded; nothing is sent then
   */
  void writeRequest(long requestId, Request request);

  /**
   * Like {@link #writeRequest}, for a transaction that holds a contended lock. The request does not
   * wait for its batch, and the server may handle it before earlier ones.
   */
  default void writeUrgentRequest(long requestId, Request request) {
    writeRequest(requestId, request);
  }

  /** Returns false while the bytes that the socket has not accepted exceed their limit. */
  boolean isWritable();

  void close();
}
