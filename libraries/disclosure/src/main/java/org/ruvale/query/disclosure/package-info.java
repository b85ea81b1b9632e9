/**
 * Disclosure control: which statistics each measure releases, their sensitivities and shares of
 * epsilon ({@code MeasureStatistics}, {@code RegressionMoments}), the noise ({@code
 * NoiseAllocation}) and the thresholds that follow ({@code DisclosureControl}, {@code NoiseTail}).
 * The unit of privacy is adding or removing one linked person. Everything else is post-processing.
 */
package org.ruvale.query.disclosure;
