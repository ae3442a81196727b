/** Parses RESP commands and their arguments, and encodes replies. */
package io.probekv.server.resp.codec;
