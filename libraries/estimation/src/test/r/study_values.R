# Writes the estimates of a confounded population, on exact times and weights, as JSON.
library(survival)
arguments <- commandArgs(trailingOnly = TRUE)
data <- read.csv(arguments[1])
data$score <- plogis(-3.2 + 0.045 * data$age + 0.6 * data$male)
data$weight <- pmin(10, 1 / ifelse(data$treated == 1, data$score, 1 - data$score))
data$died <- data$cause == 1 & data$days <= 730
data$time <- pmin(data$days, 730)
data$band <- cut(data$age, c(20, 45, 65, 75, 90), right = FALSE)
data$state <- factor(data$cause, 0:2)
data$id <- seq_len(nrow(data))
entered <- data[data$entry < data$time, ]
entered_curve <- data[data$entry < data$days & data$entry < 730, ]

split_at_surgery <- function(rows, start) {
  split <- ifelse(is.na(rows$surgery), Inf, rows$surgery)
  before <- transform(rows, from = start, to = pmin(time, split), operated = 0, died = died & time <= split)
  after <- transform(rows, from = pmax(start, split), to = time, operated = 1)
  segments <- rbind(before, after)
  segments[segments$from < segments$to, ]
}
get_survival <- function(fit) summary(fit, times = 730)$surv
get_incidence <- function(fit) summary(fit, times = 730)$pstate[, 2]
treated <- data[data$treated == 1, ]
segments <- split_at_surgery(data, 0)

values <- list(
  "competing risks" = get_incidence(survfit(Surv(days, state) ~ 1, data)),
  "survival beside competing risks" = get_survival(survfit(Surv(days, cause == 1) ~ 1, data)),
  "delayed entry" = get_survival(survfit(Surv(entry, days, cause == 1) ~ 1, entered_curve)),
  "competing risks and entry" = get_incidence(survfit(Surv(entry, days, state) ~ 1, entered_curve, id = id)),
  "weighted survival" = get_survival(survfit(Surv(days, cause == 1) ~ 1, treated, weights = weight)),
  "weighted competing risks" = get_incidence(survfit(Surv(days, state) ~ 1, treated, weights = weight)),
  "weighted rate" = weighted.mean(treated$cause == 1, treated$weight),
  "weighted mean" = weighted.mean(treated$age, treated$weight),
  "weighted mean of a wide range" = weighted.mean(treated$age * 100.5, treated$weight),
  "expected rate" = mean(data$score),
  "incidence with entry" = sum(entered$died) / sum(entered$time - entered$entry) * 365.25,
  "Poisson with entry" = coef(glm(died ~ treated + offset(log(time - entry)), poisson, entered))[[2]],
  "weighted logistic" = coef(glm(cause == 1 ~ treated, quasibinomial, data, weights = weight))[[2]],
  "weighted Poisson" = coef(glm(died ~ treated + offset(log(time)), quasipoisson, data, weights = weight))[[2]],
  "split Poisson" = coef(glm(died ~ operated + treated + offset(log(to - from)), poisson, segments))[[2]],
  "weighted Cox" = coef(coxph(Surv(time, died) ~ treated, data, weights = weight))[[1]],
  "stratified Cox" = coef(coxph(Surv(time, died) ~ treated + strata(band, male), data))[[1]],
  "Cox with entry" = coef(coxph(Surv(entry, time, died) ~ treated + band, entered))[[1]],
  "Cox with entry, a number" = coef(coxph(Surv(entry, time, died) ~ age + treated, entered))[[1]],
  "weighted logistic, a number" = coef(glm(cause == 1 ~ treated + age, quasibinomial, data, weights = weight))[[2]],
  "split Poisson, intercept beside a number" = coef(glm(
    died ~ operated + age + offset(log((to - from) / 365.25)), poisson, segments
  ))[[1]],
  "split Cox" = coef(coxph(Surv(from, to, died) ~ operated + treated, segments))[[1]],
  "Cox with everything" = coef(coxph(
    Surv(from, to, died) ~ operated + treated + strata(male), split_at_surgery(entered, entered$entry),
    weights = weight
  ))[[1]]
)
jsonlite::write_json(values, arguments[2], auto_unbox = TRUE, digits = NA)
