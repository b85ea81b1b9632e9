/** Who may receive a site's shares, and the record of who did. */
package org.ruvale.site.audit;
