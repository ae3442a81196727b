/** A shard leader's side of expiry: it proposes the cutoffs. */
package io.probekv.core.shard.expiry;
