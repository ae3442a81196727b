/** Counts the messages and replica moves of large clusters. */
package io.probekv.sim.placement;
