/** Visits every state of small deadlock scenarios. */
package io.probekv.sim.explore;
