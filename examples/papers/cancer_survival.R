# Colorectal cancer survival by stage, after Araghi et al. (2021).
# Usage: Rscript cancer_survival.R PROJECT [SHARE]. It spends that share of the budget, and prints JSON.

script <- sub("--file=", "", grep("^--file=", commandArgs(), value = TRUE))
source(file.path(dirname(script), "study.R"))

# The International Cancer Survival Standard 1, below and from age 65.
age_weights <- c(0.42, 0.58)

read_part <- function(name) {
  read_query(file.path(dirname(script), "cancer_survival", paste0(name, ".yaml")))
}

run_part <- function(name) {
  submit_lines(c(read_part("cohort"), read_part(name)))
}

list_estimates <- function(name, estimate, lower = NA, upper = NA) {
  data.frame(name, estimate, lower, upper)
}

list_column <- function(name, frame, column, prefix = "") {
  bounds <- frame[paste0(prefix, c("lower_95", "upper_95"))]
  list_estimates(name, frame[[column]], bounds[[1]], bounds[[2]])
}

name_ages <- function(frame) ifelse(frame$elderly, "from 65", "under 65")

counts <- run_part("counts")
stages <- run_part("stages")
ages <- run_part("ages")
models <- run_part("models")
# Cause-specific survival estimates net survival if the causes of death are reliable.
net <- run_part("net")
standardized <- sum(age_weights * net$survival)
margin <- sqrt(sum((age_weights * (net$upper_95 - net$lower_95))^2)) / 2

estimates <- rbind(
  list_estimates(paste("persons", counts$stage, name_ages(counts)), counts$count),
  list_column(paste("survival", stages$stage, stages$to), stages, "survival"),
  list_column(paste("survival", ages$stage, name_ages(ages)), ages, "survival"),
  list_estimates("net survival", standardized, standardized - margin, standardized + margin),
  list_column(paste(models$measure, models$term), models, "coefficient")
)
for (cause in c("cancer_death", "other_death")) {
  curve <- run_part(cause)
  estimates <- rbind(
    estimates, list_column(paste(cause, curve$to), curve, "cumulative_incidence", "cumulative_incidence_")
  )
}
cat(jsonlite::toJSON(estimates, digits = NA, na = "null"), "\n")
