# Computes the true values of CoverageTest from the pooled records, with exact
# times and values, and writes them as JSON.
# Usage: Rscript population_values.R RECORDS OUTPUT

arguments <- commandArgs(trailingOnly = TRUE)
persons <- read.csv(arguments[1])
persons$event <- !is.na(persons$hba1c) & persons$hba1c >= 65
persons$pressure <- pmin(pmax(persons$systolic_bp, 80), 200)
persons$days <- persons$end_date - persons$start_date
persons$died <- persons$record_type == 4
persons$band <- cut(persons$age, c(20, 45, 65, 75, 90), right = FALSE)
persons$weight <- cut(persons$bmi, c(100, 240, 280, 810), right = FALSE)

list_values <- function(values, errors = numeric()) {
  list(values = I(unname(values)), standard_errors = I(unname(errors)))
}

summarize_fit <- function(fit) list_values(coef(fit), sqrt(diag(vcov(fit))))

fit_logistic <- function(terms) {
  summarize_fit(glm(reformulate(terms, "event"), binomial, persons))
}

fit_cox <- function(terms, end = 730, event = "died") {
  outcome <- sprintf(
    "survival::Surv(pmin(days, %d), %s & days <= %d)", end, event, end
  )
  summarize_fit(survival::coxph(reformulate(terms, str2lang(outcome)), persons))
}

fit_correlated <- function(pressure) {
  fit_cox(
    c("age", "I(age >= 65)", "sex", "d1", "d2", "I(d1 | d3)", pressure),
    event = "died & (d1 | (age > 60 & sex) | systolic_bp > 150)"
  )
}

estimate_survival <- function(rows, edges) {
  fit <- survival::survfit(survival::Surv(days, died) ~ 1, persons[rows, ])
  list_values(summary(fit, times = edges, extend = TRUE)$surv)
}

find_quantiles <- function(values, probabilities) {
  list_values(quantile(values, probabilities, na.rm = TRUE, type = 1))
}

years <- pmin(persons$days, 730) / 365.25
deaths <- persons$died & persons$days <= 730
few_terms <- c("sex", "I(age >= 65)", "weight")
many_terms <- c("band", "sex", paste0("d", 1:7))
persons$index <- pmin(pmax(persons$bmi / 10, 18), 38)
persons$marker <- (persons$systolic_bp >= 150) != persons$d7
persons$strong_marker <- persons$systolic_bp >= 173 & !persons$d2
persons$clamped <- pmin(pmax(persons$systolic_bp, 100), 180)
ten_terms <- c("age", "index", "sex", paste0("d", 1:7))
everyone <- seq_len(nrow(persons))

values <- list(
  rate = list_values(mean(persons$event)),
  `standardized rate` = list_values(
    sum(tapply(persons$event, persons$band, mean) * c(0.5, 0.3, 0.12, 0.08))
  ),
  `rate after attrition` = list_values(
    mean(persons$event[persons$age >= 45 & !persons$d1])
  ),
  `mean over episodes` = list_values(mean(persons$days)),
  mean = list_values(mean(persons$pressure)),
  `mean of a long tail` = list_values(mean(persons$cost, na.rm = TRUE)),
  `mean of a score` = list_values(mean(persons$d1 + persons$d2 + persons$d3)),
  quantiles = find_quantiles(persons$systolic_bp, c(0.1, 0.5, 0.9)),
  `quantiles of a long tail` = find_quantiles(persons$cost, c(0.5, 0.9, 0.99)),
  `quantiles of integers` = find_quantiles(persons$age, c(0.25, 0.5)),
  incidence = list_values(sum(deaths) / sum(years)),
  survival = estimate_survival(everyone, c(365, 730)),
  `survival to the end of follow-up` = estimate_survival(
    persons$age >= 75, c(365, 730, 1000)
  ),
  `survival by month` = estimate_survival(everyone, 30 * 1:12),
  `linear regression` = summarize_fit(
    lm(pressure ~ sex + age + weight + event, persons)
  ),
  `linear regression, rare patterns` = summarize_fit(
    lm(reformulate(c("age", "sex", paste0("d", 1:7)), "pressure"), persons)
  ),
  `logistic regression` = fit_logistic(few_terms),
  `logistic regression, rare patterns` = fit_logistic(many_terms),
  `logistic regression, a number` = fit_logistic(c("age", "sex", "d1", "d2")),
  `Poisson regression` = summarize_fit(glm(
    deaths ~ sex + I(age >= 65) + d1 + d2 + offset(log(years)), poisson, persons
  )),
  `logistic regression, 10 covariates` = fit_logistic(ten_terms),
  `logistic regression, strong effects` = summarize_fit(
    glm(systolic_bp >= 165 ~ age + marker + sex, binomial, persons)
  ),
  `Poisson regression, 10 covariates` = summarize_fit(glm(
    reformulate(c(ten_terms, "offset(log(years))"), "deaths"), poisson, persons
  )),
  `Cox regression, 10 covariates` = fit_cox(ten_terms, 730),
  `logistic regression, rare events` = summarize_fit(
    glm(reformulate(ten_terms, "I(died & days < 12)"), binomial, persons)
  ),
  `logistic regression, rare events and strong effects` = summarize_fit(
    glm(systolic_bp >= 176 ~ age + strong_marker + sex, binomial, persons)
  ),
  `Cox regression, rare events` = fit_cox(ten_terms, 12),
  `Cox regression, correlated covariates from 100` = fit_correlated("clamped"),
  `Cox regression, correlated covariates from 80` = fit_correlated("pressure"),
  `survival to the last day` = estimate_survival(
    persons$age >= 75, c(365, 730, 1095)
  ),
  `Cox regression` = fit_cox(c("age", "sex", "d1")),
  `Cox regression, rare patterns` = fit_cox(c("sex", paste0("d", 1:7)))
)
jsonlite::write_json(values, arguments[2], digits = NA)
