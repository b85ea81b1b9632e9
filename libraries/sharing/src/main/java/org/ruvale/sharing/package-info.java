/** The formats of the shares that sites send to aggregators. */
package org.ruvale.sharing;
