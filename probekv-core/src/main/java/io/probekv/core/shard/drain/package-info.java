/** Lets transactions end, and defers new ones, before a split or a leadership transfer. */
package io.probekv.core.shard.drain;
