/** The versions that nodes compare before they interoperate. */
package org.ruvale.version;
