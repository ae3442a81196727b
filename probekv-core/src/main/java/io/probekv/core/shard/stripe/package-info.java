/** A shard leader's side of striped counters. */
package io.probekv.core.shard.stripe;
