/** The plan of an admitted query, which gateways, aggregators and sites each compile. */
package org.ruvale.admission;
