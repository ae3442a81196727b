/** The fault simulation: random fault schedules and the checks after them. */
package io.probekv.sim.fault;
