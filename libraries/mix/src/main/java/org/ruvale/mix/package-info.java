/** What sites, shufflers and linkers must agree on for a mix. */
package org.ruvale.mix;
