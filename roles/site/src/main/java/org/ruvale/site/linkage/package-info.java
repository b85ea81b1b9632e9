/** The linkage keys, and the encrypted encodings that the shuffler pulls. */
package org.ruvale.site.linkage;
