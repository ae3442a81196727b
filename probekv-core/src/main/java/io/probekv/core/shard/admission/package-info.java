/** Defers a transaction's first request for a congested key until it has a permit. */
package io.probekv.core.shard.admission;
