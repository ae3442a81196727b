package io.probekv.core.storage.log;

import java.util.List;

/**
 * The changes of one loop turn.
 *
 * @param onDurable runs on the log's thread
 */
public record LogBatch(List<LogRecord> records, Runnable onDurable) {}
