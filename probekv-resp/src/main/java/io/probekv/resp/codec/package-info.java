/** Parses RESP commands and their arguments, and encodes replies. */
package io.probekv.resp.codec;
