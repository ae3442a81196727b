/** Collections that several packages use on the payment path. */
package io.probekv.core.collection;
