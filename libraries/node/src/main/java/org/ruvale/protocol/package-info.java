/** Messages, network configuration, TLS identity, node runtime and control client. */
package org.ruvale.protocol;
