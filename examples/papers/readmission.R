# Risk-standardized readmission after heart failure, by hospital, after Keenan et al. (2008).
# Usage: Rscript readmission.R PROJECT [SHARE]. It spends that share of the budget, and prints JSON.

script <- sub("--file=", "", grep("^--file=", commandArgs(), value = TRUE))
source(file.path(dirname(script), "study.R"))

risk_group_count <- 10

read_part <- function(name) read_query(file.path(dirname(script), "readmission", name))

run_with_cohort <- function(...) {
  submit_lines(c(read_part("cohort.yaml"), ...))
}

list_estimates <- function(name, estimate, lower = NA, upper = NA) {
  data.frame(name, estimate, lower, upper)
}

list_column <- function(name, frame, column) {
  list_estimates(name, frame[[column]], frame$lower_95, frame$upper_95)
}

# Returns the observed and the expected rate of each group that has both.
compare_rates <- function(groups, share) {
  measures <- attr(run_with_cohort(
    risk, sprintf("group_by: {label: %s}", groups), paste("budget_share:", share), "measures:",
    "  observed: {type: rate, event: readmitted}",
    "  expected: {type: mean, value: risk, min: 0, max: 1}"
  ), "measures")
  frame <- cbind(measures$observed, expected = measures$expected$mean)
  frame[complete.cases(frame[c("label", "rate", "expected")]), ]
}

table_1 <- run_with_cohort(read_part("table_1.yaml"))
attrition <- attr(table_1, "attrition")
model <- run_with_cohort(read_part("model.yaml"))
risk <- c(
  sprintf("  risk: {predict: '%s'}", attr(model, "document")$query_id),
  "cohort: NOT died AND NOT recent_stay"
)

# Calibration by deciles of the risk. Pairs within a decile count as ties in the c statistic.
deciles <- run_with_cohort(risk, "budget_share: 0.03", sprintf(
  "measure: {type: quantiles, value: risk, bins: [%s], probabilities: [%s]}",
  toString(0:50 / 50), toString(seq_len(risk_group_count - 1) / risk_group_count)
))$quantile
edges <- toString(sprintf("%.3f", c(0, unique(round(deciles, 3)), 1)))
groups <- compare_rates(sprintf("{value: risk, bins: [%s]}", edges), 0.15)
non_events <- groups$count - groups$events
concordant <- sum(groups$events * (cumsum(non_events) - non_events / 2))

# The random intercept: each hospital's log odds ratio, shrunk by DerSimonian and Laird's variance.
hospitals <- compare_rates("hospital", 0.1)
effects <- qlogis(hospitals$rate) - qlogis(hospitals$expected)
errors <- (qlogis(hospitals$upper_95) - qlogis(hospitals$lower_95)) / 3.92
weights <- errors^-2
excess <- sum(weights * (effects - weighted.mean(effects, weights))^2) - (length(effects) - 1)
variance <- max(0, excess / (sum(weights) - sum(weights^2) / sum(weights)))
mean_effect <- weighted.mean(effects, 1 / (variance + errors^2))
shrinkage <- variance / (variance + errors^2)
log_odds <- qlogis(hospitals$expected) + mean_effect + shrinkage * (effects - mean_effect)
margins <- 1.96 * errors * sqrt(shrinkage)
ratios <- plogis(cbind(log_odds, log_odds - margins, log_odds + margins)) / hospitals$expected
rates <- ratios * sum(hospitals$events) / sum(hospitals$count)

estimates <- rbind(
  list_estimates(paste("attrition", attrition$step), attrition$count),
  list_column(paste("share", table_1$measure), table_1, "rate"),
  list_column(paste("model", model$term), model, "coefficient"),
  list_column(paste("observed at risk", groups$label), groups, "rate"),
  list_estimates(paste("expected at risk", groups$label), groups$expected),
  list_estimates("c statistic", concordant / sum(groups$events) / sum(non_events)),
  list_column(paste("crude", hospitals$label), hospitals, "rate"),
  list_estimates(paste("expected", hospitals$label), hospitals$expected),
  list_estimates(
    paste("log odds ratio", hospitals$label), effects, effects - 1.96 * errors, effects + 1.96 * errors
  ),
  list_estimates(paste("predicted / expected", hospitals$label), ratios[, 1], ratios[, 2], ratios[, 3]),
  list_estimates(paste("standardized", hospitals$label), rates[, 1], rates[, 2], rates[, 3])
)
cat(jsonlite::toJSON(estimates, digits = NA, na = "null"), "\n")
