/** The researchers' HTTPS API, which openapi.json describes. */
package org.ruvale.gateway.http;
