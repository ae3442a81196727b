/** A leader's transactions, and the granting and release of their locks. */
package io.probekv.core.shard.locking;
