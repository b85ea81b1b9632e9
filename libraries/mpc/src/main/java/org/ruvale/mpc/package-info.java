/** Three-party replicated secret sharing and bit-sliced circuits. */
package org.ruvale.mpc;
