package io.probekv.core.storage.log;

import java.util.List;

/**
 * The changes of one loop turn.
 *
 * @param needsSavedSequence whether it is durable only once {@link LogFiles#saveSyncedSequence} has
 *     recorded its frame
 * @param onDurable runs on the log's thread
 */
public record LogBatch(List<LogRecord> records, boolean needsSavedSequence, Runnable onDurable) {}
