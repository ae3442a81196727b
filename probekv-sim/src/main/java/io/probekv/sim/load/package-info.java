/** Client loads on a simulated cluster, each with the check of its results. */
package io.probekv.sim.load;
