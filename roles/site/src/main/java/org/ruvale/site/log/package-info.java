/** A replica's copy of its site's committed batches. */
package org.ruvale.site.log;
