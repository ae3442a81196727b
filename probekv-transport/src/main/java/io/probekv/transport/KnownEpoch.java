package io.probekv.transport;

import io.probekv.protocol.cluster.ClusterEpoch;
import org.jspecify.annotations.Nullable;

/** The latest {@link ClusterEpoch} that any thread of a client has seen. */
public final class KnownEpoch {
  private int minNumber;

  /** 0 until a server has reported an epoch after the first. */
  private volatile long id;

  public long getId() {
    return id;
  }

  /** Refuses the epochs before {@code number}, even if the client never sees a later one. */
  public synchronized void requireNumber(int number) {
    minNumber = Math.max(minNumber, number);
  }

  /** Adopts {@code epochId} if it is later. Returns why it is refused, or null. */
  public synchronized @Nullable String observeEpoch(long epochId) {
    int number = ClusterEpoch.getNumber(epochId);
    if (number >= minNumber && number > ClusterEpoch.getNumber(id)) {
      id = epochId;
    }
    if (number >= minNumber && epochId == id) {
      return null;
    }
    return "it is in cluster epoch "
        + ClusterEpoch.formatId(epochId)
        + ", and may serve a lost log; expected "
        + (ClusterEpoch.getNumber(id) < minNumber
            ? "at least epoch " + minNumber
            : ClusterEpoch.formatId(id));
  }
}
