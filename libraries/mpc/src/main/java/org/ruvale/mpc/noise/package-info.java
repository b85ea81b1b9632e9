/** Differential-privacy noise that is sampled on shares, so that no party knows it. */
package org.ruvale.mpc.noise;
