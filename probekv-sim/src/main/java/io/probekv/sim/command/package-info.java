/** The entry point of {@code bin/simulate}. */
package io.probekv.sim.command;
