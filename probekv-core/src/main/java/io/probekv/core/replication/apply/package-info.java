/**
 * Runs a replica's state machine: applies committed entries, writes checkpoints and forks groups.
 */
package io.probekv.core.replication.apply;
