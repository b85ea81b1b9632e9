# ACE inhibitors against calcium channel blockers in new users, after Schuemie et al. (2020).
# Usage: Rscript new_user_cohort.R PROJECT [SHARE]. It spends that share of the budget, and prints JSON.

script <- sub("--file=", "", grep("^--file=", commandArgs(), value = TRUE))
source(file.path(dirname(script), "study.R"))

cohort <- "cohort: entry_date >= '2023-01-01' AND observation_end IS NOT NULL AND age >= 40"

read_part <- function(name) {
  read_query(file.path(dirname(script), "new_user_cohort", paste0(name, ".yaml")))
}

run_part <- function(name, additions = NULL) {
  submit_lines(c(read_part("cohort"), additions, read_part(name)))
}

list_estimates <- function(name, estimate, lower = NA, upper = NA) {
  data.frame(name, estimate, lower, upper)
}

list_column <- function(name, frame, column) {
  list_estimates(name, frame[[column]], frame$lower_95, frame$upper_95)
}

name_arms <- function(frame) ifelse(frame$target, "target", "comparator")

model <- run_part("propensity")
attrition <- attr(model, "attrition")
scored <- c(sprintf("  score: {predict: '%s'}", attr(model, "document")$query_id), cohort)
estimates <- rbind(
  list_estimates(paste("attrition", attrition$step), attrition$count),
  list_column(paste("propensity", model$term), model, "coefficient")
)

# Both standardized differences have the pooled standard deviation before weighting.
balance <- attr(run_part("balance", scored), "measures")
for (covariate in c("age", "diabetes", "kidney")) {
  column <- if (covariate == "age") "mean" else "rate"
  before <- balance[[paste0(covariate, "_before")]]
  variances <- if (column == "mean") before$standard_deviation^2 else before$rate * (1 - before$rate)
  for (stage in c("before", "after")) {
    arms <- balance[[paste0(covariate, "_", stage)]]
    estimates <- rbind(
      estimates, list_column(paste(covariate, stage, name_arms(arms)), arms, column),
      list_estimates(paste(covariate, stage, "difference"), diff(arms[[column]]) / sqrt(mean(variances)))
    )
  }
}

scores <- run_part("scores", scored)
curves <- run_part("curves", scored)
effects <- run_part("effects", scored)
controls <- run_part("controls", scored)
controls <- controls[!is.na(controls$coefficient), ]

# The empirical null distribution of the log hazard ratio, by the method of moments.
bias <- mean(controls$coefficient)
bias_variance <- max(0, var(controls$coefficient) - mean(controls$standard_error^2))
primary <- effects[effects$measure == "weighted", ]
margin <- 1.96 * sqrt(primary$standard_error^2 + bias_variance + var(controls$coefficient) / nrow(controls))
calibrated <- primary$coefficient - bias

estimates <- rbind(
  estimates,
  list_column(paste("score", name_arms(scores), scores$probability), scores, "quantile"),
  list_column(paste("survival", name_arms(curves), curves$to), curves, "survival"),
  list_column(paste("effect", effects$measure), effects, "coefficient"),
  list_column(paste("control", controls$measure), controls, "coefficient"),
  list_estimates("effect calibrated", calibrated, calibrated - margin, calibrated + margin)
)
cat(jsonlite::toJSON(estimates, digits = NA, na = "null"), "\n")
