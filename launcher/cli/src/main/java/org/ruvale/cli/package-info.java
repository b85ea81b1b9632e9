/** The ruvale command. */
package org.ruvale.cli;
