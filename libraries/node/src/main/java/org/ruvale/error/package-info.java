/** The error codes of all roles, and the problem document of their HTTPS APIs. */
package org.ruvale.error;
