/** Java client of the gateway and site HTTPS APIs. */
package org.ruvale.client;
