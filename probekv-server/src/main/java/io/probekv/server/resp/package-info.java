/** The Netty handlers that connect RESP sockets to {@link io.probekv.resp}. */
package io.probekv.server.resp;
