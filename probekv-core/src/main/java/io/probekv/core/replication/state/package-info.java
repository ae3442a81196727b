/**
 * One replica's state in every role: its log, term and vote, stored record, incarnations and known
 * leader.
 */
package io.probekv.core.replication.state;
