# Usage: fit_values.R MODEL RECORDS.csv. Prints each slope and its standard error, one line for each.
arguments <- commandArgs(trailingOnly = TRUE)
records <- read.csv(arguments[2])
covariates <- as.matrix(records[, -(1:2)])
fit <- switch(arguments[1],
  logistic = glm(records$event ~ covariates, family = binomial),
  poisson = glm(records$event ~ covariates + offset(log(records$days)), family = poisson),
  cox = survival::coxph(survival::Surv(records$days, records$event) ~ covariates)
)
table <- cbind(coef(fit), sqrt(diag(vcov(fit))))
write.table(tail(table, ncol(covariates)), row.names = FALSE, col.names = FALSE)
