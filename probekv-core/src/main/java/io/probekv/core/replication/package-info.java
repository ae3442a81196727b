/**
 * The contract between Raft groups and their state machines. Other packages use only this one and
 * {@code host}. The subpackages depend on each other in this order, lowest first: {@code format},
 * {@code context}, {@code state}, {@code apply}, {@code stream}, {@code raft} and {@code recovery},
 * {@code host}.
 */
package io.probekv.core.replication;
