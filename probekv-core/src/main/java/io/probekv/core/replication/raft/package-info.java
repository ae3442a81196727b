/**
 * The candidate's and the leader's roles: elections, commit, membership change and leadership
 * transfer.
 */
package io.probekv.core.replication.raft;
