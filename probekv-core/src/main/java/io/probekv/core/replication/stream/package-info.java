/** Copies log entries and snapshots from one replica to another, for a leader or for a recovery. */
package io.probekv.core.replication.stream;
