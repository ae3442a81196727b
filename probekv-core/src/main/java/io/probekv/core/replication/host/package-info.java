/**
 * Creates and removes replicas, dispatches their messages and changes their roles. {@link
 * ReplicaHost} is the entry point.
 */
package io.probekv.core.replication.host;
