/** The cluster harness: production nodes on simulated servers, and connections to them. */
package io.probekv.sim.cluster;
