/** The formats that sites share with linkers, aggregators and admission. */
package org.ruvale.protocol.site;
