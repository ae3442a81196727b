/** A simulated disk under the production log, and a simulated store. */
package io.probekv.sim.disk;
