/**
 * Measures how much a linker's view of the synthetic population discloses without the linkage key.
 * Each attack also runs on field-level Bloom filters, as the control that shows it can succeed.
 */
package org.ruvale.verification.privacy;
