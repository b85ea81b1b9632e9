package org.ruvale.verification.privacy;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code evaluate privacy}. All shares are percentages of records.
 *
 * @param topValueGuess the baseline that looks at no encoding
 * @param bloomFilters the control
 * @param unlistedName by kind of encoding
 * @param sortedFiles by the column by which all sites sort their files
 */
record PrivacyReport(
    long persons,
    int records,
    Recovery topValueGuess,
    Disclosure blockScoped,
    MixEvaluation.Report mixes,
    @Nullable Disclosure bloomFilters,
    @Nullable Map<String, UnlistedName.Result> unlistedName,
    Map<String, SortedFiles.Result> sortedFiles) {

  /**
   * What one kind of encoding discloses.
   *
   * @param recovery by attack; where an attack has no guess, the frequency class gives one
   * @param largeClasses after joining the passes
   * @param meanDegree the other persons with whom a person shares a block
   * @param registries by site
   */
  record Disclosure(
      Map<String, Recovery> recovery,
      ValueClasses.Exposure largeClasses,
      double meanDegree,
      Map<String, RegistryInference.Result> registries) {}
}
