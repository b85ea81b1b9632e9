/** Detects a fault that repeats on equal inputs, such as a miscompiled method. */
package org.ruvale.mpc.selftest;
