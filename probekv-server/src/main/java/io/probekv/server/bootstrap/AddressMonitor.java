package io.probekv.server.bootstrap;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.loop.FatalErrors;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Stops this process if another one runs as the same server at the advertised address. Only groups
 * fence a replaced process, so a server without replicas needs this check.
 */
public final class AddressMonitor {
  private static final long CHECK_INTERVAL_MS = 2000;

  /** A group may have fenced the other process meanwhile, which then exits before this count. */
  private static final int FATAL_CONFLICT_COUNT = 3;

  private final Bootstrapper bootstrapper;
  private final int serverId;
  private volatile ClusterMap map;

  /** Whether this process has not answered at the address since the server last had no replica. */
  private boolean isCheckPending;

  private int conflictCount;

  public AddressMonitor(Bootstrapper bootstrapper, Assignment assignment) {
    this.bootstrapper = bootstrapper;
    serverId = assignment.serverId();
    map = assignment.map();
    isCheckPending = !hasReplicas();
  }

  /** Any thread may call it. */
  public void setMap(ClusterMap newMap) {
    map = newMap;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  public void start() {
    Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("probekv-address", true))
        .scheduleWithFixedDelay(
            () -> FatalErrors.runOrHalt(this::checkAddress),
            CHECK_INTERVAL_MS,
            CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  private boolean hasReplicas() {
    return map.listGroups().stream().anyMatch(group -> group.hasMember(serverId));
  }

  private void checkAddress() {
    if (!isCheckPending && hasReplicas()) {
      return;
    }
    Bootstrapper.AddressOwner owner = bootstrapper.findAddressOwner();
    isCheckPending = owner != Bootstrapper.AddressOwner.THIS_PROCESS;
    boolean isConflict =
        owner == Bootstrapper.AddressOwner.OTHER_PROCESS && isSameServerAtAddress();
    conflictCount = isConflict ? conflictCount + 1 : 0;
    if (conflictCount == FATAL_CONFLICT_COUNT) {
      FatalErrors.haltWithReason(
          "another process runs as server " + serverId + " at this process's --advertise address");
    }
  }

  private boolean isSameServerAtAddress() {
    return bootstrapper.callAdvertisedAddress(new ClusterRequest.GetMap())
            instanceof ClusterReply.CurrentMap current
        && current.serverId() == serverId
        && current.map().clusterId() == map.clusterId();
  }
}
