package org.ruvale.verification.privacy;

import org.ruvale.encoding.Identity;

/** The identifiers whose recovery is measured. */
enum Field {
  GIVEN_NAME,
  FAMILY_NAME,
  BIRTH_DATE;

  String getValue(Identity identity) {
    return switch (this) {
      case GIVEN_NAME -> identity.givenName();
      case FAMILY_NAME -> identity.familyName();
      case BIRTH_DATE -> identity.birthDate();
    };
  }
}
