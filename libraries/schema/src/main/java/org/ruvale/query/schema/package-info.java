/** The data dictionary and the notation of clinical codes. */
package org.ruvale.query.schema;
