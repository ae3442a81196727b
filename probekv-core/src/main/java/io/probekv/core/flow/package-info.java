/** Load control: the limits, queues and budgets that decide what starts, waits or is refused. */
package io.probekv.core.flow;
