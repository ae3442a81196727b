package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;

/**
 * The header of a probe. On a lock request it starts a probe if the request is queued.
 *
 * @param priority the probe passes only to holders whose age is at most this value
 * @param width the number of paths into which the probe may still divide
 * @param startedAtMs the Unix time of its start; clock skew affects only how soon long cycles are
 *     found
 */
public record ProbeAttachment(@Fixed long priority, int width, long startedAtMs) {
  /** Returns the header of each of {@code pathCount} paths, which is at most {@code width}. */
  public ProbeAttachment divideWidth(int pathCount) {
    return pathCount == 1 ? this : new ProbeAttachment(priority, width / pathCount, startedAtMs);
  }
}
