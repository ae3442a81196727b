/** Open-loop mixes of contending transactions, for the Java client and for a RESP program. */
package io.probekv.sim.contention;
