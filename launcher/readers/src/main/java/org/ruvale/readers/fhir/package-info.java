/** Reads FHIR R4 Bulk Data exports. */
package org.ruvale.readers.fhir;
