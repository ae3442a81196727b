package io.probekv.protocol.cluster;

/** What the operator intends for a server. It says nothing about whether the server is running. */
public enum ServerState {
  /** May hold replicas. */
  ACTIVE,
  /** Its replicas move to other servers, and it stays a member. */
  DRAINING,
  /** Its replicas move to other servers, and then it is deleted from the map. */
  REMOVING
}
