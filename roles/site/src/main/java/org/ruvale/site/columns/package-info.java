/** The in-memory, bit-sliced clinical columns that record expressions scan. */
package org.ruvale.site.columns;
