package org.ruvale.config;

import org.jspecify.annotations.Nullable;

/**
 * A site or an operator.
 *
 * @param publicKey the Base64 Tink HPKE keyset to which others wrap keys for this organization
 * @param mixDelaySeconds the mix delay that a site chose at its admission, which applies until it
 *     writes a policy; null for none
 */
public record Organization(String name, String publicKey, @Nullable Long mixDelaySeconds) {}
