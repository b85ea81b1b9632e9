/** Gateway role: the HTTPS API for researchers. */
package org.ruvale.gateway;
