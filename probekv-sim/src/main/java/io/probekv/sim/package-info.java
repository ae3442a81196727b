/** The simulation kernel: virtual time, processes, event loops and the network. */
package io.probekv.sim;
