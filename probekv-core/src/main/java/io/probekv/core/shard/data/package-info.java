/** A replica's keys: the version cache, loads from the store, expiry and the snapshots of scans. */
package io.probekv.core.shard.data;
