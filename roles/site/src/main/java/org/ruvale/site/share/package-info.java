/** The secret shares of record columns that aggregators pull. */
package org.ruvale.site.share;
