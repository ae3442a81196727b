/**
 * Finds cycles of lock waits, within a shard and by probes between shards, and aborts one victim of
 * each.
 */
package io.probekv.core.deadlock;
