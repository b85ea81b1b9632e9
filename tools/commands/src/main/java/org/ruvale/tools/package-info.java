/** The commands that generate data and test a network. No node has them on its class path. */
package org.ruvale.tools;
