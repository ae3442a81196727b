/** A replica's keys: the value table, loads from the store, expiry and the snapshots of scans. */
package io.probekv.core.shard.data;
