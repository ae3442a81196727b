package io.probekv.protocol.peer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server reports while it waits for the cluster's time.
 *
 * @param logs the logs of its shards, or null until the reading's {@code minTimeMicros} exceeds
 *     every timestamp in them and of its previous process
 * @param collectorIds the servers that get its reports, in ascending order
 * @param awaitedIds the lowest ids of the servers that it waits for, if it is a collector
 */
public record StartupReport(
    @Nullable List<LogSummary> logs, List<Integer> collectorIds, List<Integer> awaitedIds) {}
