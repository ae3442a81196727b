/**
 * Hosts the shard replicas of a loop, and delivers each message to the part of a leader that
 * handles it.
 */
package io.probekv.core.shard;
