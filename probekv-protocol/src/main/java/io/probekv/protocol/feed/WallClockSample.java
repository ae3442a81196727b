package io.probekv.protocol.feed;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;

/**
 * When the cluster's time was {@code timestamp}, the Unix time was {@code offsetMicros} later.
 *
 * @param uncertaintyMicros how much larger the offset may be, because wall clocks disagreed
 */
public record WallClockSample(
    long timestamp,
    long offsetMicros,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long uncertaintyMicros) {
  public WallClockSample(long timestamp, long offsetMicros) {
    this(timestamp, offsetMicros, 0);
  }
}
