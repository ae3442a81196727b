package io.probekv.protocol.feed;

/** When the cluster's time was {@code timestamp}, the Unix time was {@code offsetMicros} later. */
public record WallClockSample(long timestamp, long offsetMicros) {}
