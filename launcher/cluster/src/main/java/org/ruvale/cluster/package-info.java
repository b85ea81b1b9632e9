/** Network provisioning and the local cluster launcher. */
package org.ruvale.cluster;
