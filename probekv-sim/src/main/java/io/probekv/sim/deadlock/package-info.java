/** Scripted lock conflicts and loads that measure deadlock handling. */
package io.probekv.sim.deadlock;
