/** Serves the calls that log no prepare: snapshot reads, scans and commits without writes. */
package io.probekv.core.shard.read;
