/** Checks deadlock handling against the true wait-for graph. */
package io.probekv.sim.oracle;
