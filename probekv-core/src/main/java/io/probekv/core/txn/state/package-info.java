/**
 * What one transaction holds: locks, a snapshot, pending requests and shard calls. These classes
 * know neither the transaction nor a concrete operation.
 */
package io.probekv.core.txn.state;
