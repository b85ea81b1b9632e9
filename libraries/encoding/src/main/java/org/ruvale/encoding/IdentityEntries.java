package org.ruvale.encoding;

/** What a site counts of one row, from a single normalization of its identifiers. */
public record IdentityEntries(
    BirthDateCounts.Entry birthDate, SharedIdentityCounts.Entry sharedIdentity) {
  /** Thread-safe. */
  public static IdentityEntries parseEntries(Identity identity) {
    NormalizedIdentity normalized = NormalizedIdentity.parse(identity, NameCounts.EMPTY);
    return new IdentityEntries(
        BirthDateCounts.createEntry(identity, normalized),
        SharedIdentityCounts.createEntry(identity, normalized));
  }
}
