/** The production Java client on a simulated loop. */
package io.probekv.sim.client;
