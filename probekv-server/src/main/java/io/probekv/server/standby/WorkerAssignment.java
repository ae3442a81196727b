package io.probekv.server.standby;

import io.probekv.protocol.control.StandbyRequest;

/**
 * A worker that a server runs because of its replica of a shard.
 *
 * @param partitionIndex that of a puller, or {@link StandbyRequest.Report#DRIVER}
 * @param spareServerId the server's id if the replica is a follower, and 0 if it leads
 */
record WorkerAssignment(long standbyId, int partitionIndex, int spareServerId) {
  boolean isDriver() {
    return partitionIndex == StandbyRequest.Report.DRIVER;
  }

  boolean isSpare() {
    return spareServerId != 0;
  }
}
