package io.probekv.server.standby;

/** The standby can never again be equal to its primary. */
final class StandbyBrokenException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  StandbyBrokenException(String cause) {
    super(cause + "; start a new standby");
  }
}
