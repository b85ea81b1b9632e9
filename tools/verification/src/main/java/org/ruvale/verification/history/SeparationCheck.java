package org.ruvale.verification.history;

import java.util.List;
import org.ruvale.config.Role;

/** Checks where the marker values were found. */
final class SeparationCheck {
  private SeparationCheck() {}

  static List<Violation> findViolations(List<Event.Sighting> sightings) {
    return sightings.stream()
        .filter(sighting -> !isPermitted(sighting))
        .map(sighting -> Violation.Promise.SEPARATION.createViolation("%s", sighting))
        .toList();
  }

  private static boolean isPermitted(Event.Sighting sighting) {
    Role role = sighting.role();
    boolean isLog = sighting.channel() == Markers.Channel.LOG;
    boolean isOwnSite =
        role == Role.SITE
            && (sighting.site().isEmpty() || sighting.site().equals(sighting.organization()));
    return switch (sighting.kind()) {
      case IDENTIFIER, CLINICAL_VALUE -> isOwnSite && !isLog;
      case ENCODING -> (role == Role.SITE || role == Role.LINKER) && !isLog;
      // A record's site is a clinical value.
      case SITE_NAME -> role != Role.LINKER;
    };
  }
}
