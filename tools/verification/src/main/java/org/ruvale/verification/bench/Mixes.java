package org.ruvale.verification.bench;

import static org.ruvale.verification.bench.CohortQueryClass.COHORT_COUNT;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_LOGISTIC;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_MEAN;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_QUANTILES;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_RATE;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_REGRESSION;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_SUM;
import static org.ruvale.verification.bench.CohortQueryClass.COHORT_SURVIVAL;
import static org.ruvale.verification.bench.QueryClass.COUNT;
import static org.ruvale.verification.bench.QueryClass.LOGISTIC;
import static org.ruvale.verification.bench.QueryClass.MEAN;
import static org.ruvale.verification.bench.QueryClass.QUANTILES;
import static org.ruvale.verification.bench.QueryClass.READMISSION;
import static org.ruvale.verification.bench.QueryClass.REGRESSION;
import static org.ruvale.verification.bench.QueryClass.SURVIVAL;

import com.google.common.collect.ImmutableMultiset;
import java.util.List;
import java.util.stream.Stream;

/** The values of {@code --mix}, each a list in which every class has its exact share. */
final class Mixes {
  private static final ImmutableMultiset<QueryKind> BASIC =
      ImmutableMultiset.<QueryKind>builder().addCopies(COUNT, 15).addCopies(READMISSION, 9).build();
  private static final ImmutableMultiset<QueryKind> DENSE =
      ImmutableMultiset.<QueryKind>builder()
          .addAll(BASIC)
          .add(MEAN, QUANTILES, SURVIVAL, REGRESSION, REGRESSION, LOGISTIC)
          .build();

  /** 45% counts, 25% rates, 20% means, quantiles and survival, and 10% regressions. */
  private static final ImmutableMultiset<QueryKind> STANDARD =
      ImmutableMultiset.<QueryKind>builder()
          .addAll(DENSE)
          .addCopies(COHORT_COUNT, 120)
          .addCopies(COHORT_RATE, 66)
          .addCopies(COHORT_MEAN, 14)
          .addCopies(COHORT_SUM, 15)
          .addCopies(COHORT_QUANTILES, 14)
          .addCopies(COHORT_SURVIVAL, 14)
          .addCopies(COHORT_REGRESSION, 18)
          .addCopies(COHORT_LOGISTIC, 9)
          .build();

  private Mixes() {}

  /** Returns the classes of {@code mix}, or none for an unknown name. */
  static List<QueryKind> listQueryClasses(String mix) {
    return switch (mix) {
      case "basic" -> BASIC.asList();
      case "dense" -> DENSE.asList();
      case "standard" -> STANDARD.asList();
      default ->
          Stream.<QueryKind>concat(
                  Stream.of(QueryClass.values()), Stream.of(CohortQueryClass.values()))
              .filter(queryClass -> queryClass.getLabel().equals(mix))
              .toList();
    };
  }
}
