/** A shard leader's side of the change feed. */
package io.probekv.core.shard.feed;
