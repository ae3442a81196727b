package io.probekv.server.storage;

import io.probekv.server.storage.SortedRun.TableFile;
import java.util.List;

/**
 * One compaction of table files.
 *
 * @param outputFileBytes 0 starts a file at each key and at each range deletion
 * @param maxOutputBytes the free space that it needs
 */
record MergeStep(
    List<TableFile> files, int outputLevel, long outputFileBytes, long maxOutputBytes) {}
