/** Runs a range of seeds in parallel for a command. */
package io.probekv.sim.batch;
