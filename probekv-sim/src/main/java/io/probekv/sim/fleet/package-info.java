/** Servers and clients on machines of finite speed, each with its own clock. */
package io.probekv.sim.fleet;
