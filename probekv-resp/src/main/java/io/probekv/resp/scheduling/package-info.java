/**
 * Decides when each job of a connection starts, writes replies in command order, and bounds the
 * connection's memory and lock waits.
 */
package io.probekv.resp.scheduling;
