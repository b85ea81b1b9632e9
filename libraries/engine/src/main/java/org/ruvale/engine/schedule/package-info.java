/** The order in which a triple's leader admits queries and starts their chunks. */
package org.ruvale.engine.schedule;
