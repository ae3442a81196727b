/** Checks replication alone, with lists in place of shards. */
package io.probekv.sim.raft;
