package io.probekv.protocol.peer;

/** One entry of a group's replicated log. Only the replication layer interprets {@code type}. */
public record LogEntry(long term, int type, byte[] payload) {}
