# Monthly opioid prescribing, and its change at a policy's date, after Schaffer et al. (2024).
# Usage: Rscript monthly_series.R PROJECT [SHARE]. It spends that share of the budget, and prints JSON.

script <- sub("--file=", "", grep("^--file=", commandArgs(), value = TRUE))
source(file.path(dirname(script), "study.R"))

definitions <- read_query(file.path(dirname(script), "monthly_series", "cohort.yaml"))
policy_date <- "2024-07-01"
cohorts <- c(
  prevalent = "observed AND age >= 18",
  new = "observed_for_a_year AND age >= 18 AND NOT prescribed_before"
)
strata <- "{age: {value: age, bins: [18, 45, 65, 91]}, male: \"COALESCE(sex = 'male', FALSE)\"}"
# The European Standard Population of 2013 from age 18, for each sex.
weights <- "[34.7, 34.7, 26.5, 26.5, 19.5, 19.5]"

fetch_rates <- function(cohort, share, standardize = "", groups = "") {
  query <- c(
    definitions, paste("cohort:", cohorts[[cohort]]), paste("budget_share:", share), groups,
    sprintf("measure: {type: rate, event: prescribed%s}", standardize)
  )
  submit_lines(query)
}

list_estimates <- function(name, rates) {
  data.frame(name, estimate = rates$rate, lower = rates$lower_95, upper = rates$upper_95)
}

# Regresses the log rate on the month, with a change of level and slope at `policy_date`.
fit_segments <- function(name, rates) {
  rates$after <- rates$period >= policy_date
  rates$month <- seq_len(nrow(rates)) - which.max(rates$after)
  fit <- unname(coef(summary(lm(log(rate) ~ month * after, rates))))
  data.frame(
    name = paste(name, c("intercept", "slope", "level change", "slope change")),
    estimate = fit[, 1], lower = fit[, 1] - 1.96 * fit[, 2], upper = fit[, 1] + 1.96 * fit[, 2]
  )
}

estimates <- NULL
for (cohort in names(cohorts)) {
  series <- fetch_rates(cohort, 0.05)
  cells <- fetch_rates(cohort, 0.15, groups = paste("group_by:", strata))
  cells <- cells[!is.na(cells$age), ]
  estimates <- rbind(
    estimates, list_estimates(paste(cohort, series$period), series), fit_segments(cohort, series),
    list_estimates(paste(cohort, cells$period, cells$age, ifelse(cells$male, "male", "female")), cells)
  )
}
series <- fetch_rates("new", 0.1, sprintf(", standardize: {by: %s, weights: %s}", strata, weights))
estimates <- rbind(estimates, list_estimates(paste("standardized", series$period), series))
cat(jsonlite::toJSON(estimates, digits = NA, na = "null"), "\n")
