/** Query language, plan, disclosure control and post-processing; no I/O. */
package org.ruvale.query;
