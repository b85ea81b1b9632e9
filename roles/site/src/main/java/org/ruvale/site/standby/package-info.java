/** Keeps shares of the clinical columns at the aggregators, for a site that opts in. */
package org.ruvale.site.standby;
