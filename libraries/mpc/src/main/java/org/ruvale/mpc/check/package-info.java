/** Detects accidental faults in steps whose intermediate values have only one holder. */
package org.ruvale.mpc.check;
