/** Plans, builds and publishes epochs under the lease. */
package org.ruvale.shuffler.epoch;
