/** The patients who have opted out, and the erasure of their rows. */
package org.ruvale.site.optout;
