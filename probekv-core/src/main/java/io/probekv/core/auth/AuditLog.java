package io.probekv.core.auth;

/** Receives a server's security events. It is thread-safe, and never blocks. */
public interface AuditLog {
  AuditLog NONE = event -> {};

  enum Result {
    /** The server has accepted a request. Its outcome may follow in another event. */
    REQUESTED,
    SUCCESS,
    FAILURE,
    DENIED
  }

  /**
   * One line of the log. No component may contain a secret or a stored value.
   *
   * @param address the client's {@code host:port}, or empty
   * @param isActivity whether it stands for a series of requests, and is logged once a minute
   */
  record Event(
      String user, String address, String name, Result result, String detail, boolean isActivity) {
    public Event(String user, String address, String name, Result result, String detail) {
      this(user, address, name, result, detail, false);
    }
  }

  void recordEvent(Event event);

  /** Returns whether so many events are unwritten that the server must refuse administration. */
  default boolean isFull() {
    return false;
  }
}
