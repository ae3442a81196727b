/** Samples the lock queues for the contention report. */
package io.probekv.core.shard.report;
