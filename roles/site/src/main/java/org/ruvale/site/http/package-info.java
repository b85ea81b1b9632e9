/** The HTTPS API for site staff. */
package org.ruvale.site.http;
