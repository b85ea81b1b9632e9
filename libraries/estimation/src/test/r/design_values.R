# Computes the true values of TimeToEventCoverageTest from each design's pooled
# records, and writes them as JSON.
# Usage: Rscript design_values.R RECORDS OUTPUT

arguments <- commandArgs(trailingOnly = TRUE)
records <- read.csv(arguments[1])

fit_cox <- function(persons, terms) {
  outcome <- quote(survival::Surv(pmin(days, end), died & days <= end))
  fit <- survival::coxph(reformulate(terms, outcome), persons)
  list(
    values = I(unname(coef(fit))),
    standard_errors = I(unname(sqrt(diag(vcov(fit)))))
  )
}

fit_design <- function(persons) {
  curve <- survival::survfit(survival::Surv(days, died) ~ 1, persons)
  end <- summary(curve, times = persons$end[1], extend = TRUE)
  list(
    table = fit_cox(persons, c("d1", "d2")),
    newton = fit_cox(persons, c("d1", "d2", "age")),
    survival = list(values = I(end$surv), standard_errors = I(end$std.err))
  )
}

values <- lapply(split(records, records$design), fit_design)
jsonlite::write_json(values, arguments[2], digits = NA)
