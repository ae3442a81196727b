/**
 * What the replicas of one loop or one server share: storage, the tick clock, timeouts, key range
 * claims and measurements of peers.
 */
package io.probekv.core.replication.context;
