/** The code that roles share to talk to each other. */
package org.ruvale.protocol;
