package org.ruvale.config;

/**
 * A site or an operator.
 *
 * @param publicKey the Base64 Tink HPKE keyset to which others wrap keys for this organization
 */
public record Organization(String name, String publicKey) {}
