package io.probekv.core.replication;

/** Stops a process whose server id another process has taken over. */
public final class ProcessReplacedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ProcessReplacedException(int serverId, int groupId, int reporterId) {
    super(
        "another process has replaced this one as server "
            + serverId
            + ", as server "
            + reporterId
            + " reports for group "
            + groupId
            + "; make sure that only one process has this --advertise address");
  }
}
