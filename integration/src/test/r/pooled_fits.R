# Fits the example studies on the pooled plaintext records with lm, glm and
# survfit, and writes the results as JSON.
# Usage: Rscript pooled_fits.R OUTPUT LINKS SITE_FILE...

source("src/test/r/pooled_records.R")

summarize_fit <- function(fit) {
  table <- unname(coef(summary(fit)))
  list(
    count = nobs(fit), coefficients = table[, 1], standard_errors = table[, 2]
  )
}

inpatient <- records$record_type == "inpatient"
stays <- select_first(inpatient & records$start < as.Date("2025-12-01"))
stays$readmitted <- !is.na(find_first_day(stays, stays$end, inpatient, 1, 30))
logistic <- glm(
  readmitted ~ cut(age, c(18, 65, 91), right = FALSE) + male +
    grepl("(^|[|])(I50|J43|J44)", diagnoses) + I(end - start >= 4),
  family = binomial, data = stays, control = list(epsilon = 1e-14)
)

visits <- select_first(!is.na(records$systolic_bp) & !is.na(records$bmi))
linear <- lm(
  pmin(pmax(as.numeric(systolic_bp), 80), 200) ~ age + male +
    cut(as.numeric(bmi), c(10, 25, 30, 81), right = FALSE),
  data = visits
)

cases <- select_first(
  records$record_type == "registry" & startsWith(records$diagnoses, "C")
)
death_day <- find_first_day(
  cases, cases$start, records$record_type == "death", 0, Inf
)
last_day <- as.numeric(as.Date("2025-12-31") - cases$start)
time <- ifelse(is.na(death_day), last_day, death_day)
cases$event <- !is.na(death_day)
cases$time <- time
adults <- cases[which(time >= 0 & cases$age >= 18), ]
curves <- lapply(split(adults, adults$age >= 70), \(x) {
  fit <- survival::survfit(survival::Surv(time, event) ~ 1, data = x)
  ends <- summary(fit, times = c(365.5, 730.5))
  list(
    at_risk = c(nrow(x), ends$n.risk[1]), events = ends$n.event,
    censored = ends$n.censor, survival = ends$surv,
    lower = ends$lower, upper = ends$upper
  )
})

jsonlite::write_json(
  list(
    logistic = summarize_fit(logistic), linear = summarize_fit(linear),
    survival = unname(curves)
  ),
  arguments[1],
  auto_unbox = TRUE, digits = NA
)
