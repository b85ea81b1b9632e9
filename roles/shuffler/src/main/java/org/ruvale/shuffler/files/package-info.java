/** The content-addressed files of layouts and ledgers, and their service to aggregators. */
package org.ruvale.shuffler.files;
