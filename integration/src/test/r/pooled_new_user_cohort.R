# The estimates of examples/papers/new_user_cohort.R, from the pooled records, with R's own score.

source("src/test/r/pooled_records.R")
library(survival)

users <- select_first(grepl("C09AA|C08CA", records$medications))
spells <- records[records$record_type == "observation_period", ]
spells <- spells[which(spells$start + 365 <= users$start[match(spells$person, users$person)]), ]
spells <- spells[order(spells$end, decreasing = TRUE), ]
users$observed_days <- as.numeric(spells$end[match(users$person, spells$person)] - users$start)
steps <- cbind(users$start >= "2023-01-01", !is.na(users$observed_days), (users$age >= 40) %in% TRUE)
remaining <- rowSums(apply(steps, 1, cumprod))
users <- users[rowSums(steps) == 3, ]

find_day <- function(code, from, to) find_first_day(users, users$start, grepl(code, records$diagnoses), from, to)
users$target <- grepl("C09AA", users$medications)
users$diabetes <- !is.na(find_day("E1[0-4]", -Inf, 0))
users$kidney <- !is.na(find_day("N18", -Inf, 0))
model <- glm(target ~ age + diabetes + kidney, binomial, users)
users$score <- fitted(model)
users$weight <- pmin(5, 1 / ifelse(users$target, users$score, 1 - users$score))
arms <- split(users, ifelse(users$target, "target", "comparator"))

follow_users <- function(code, stop_day = Inf) {
  day <- find_day(code, 1, Inf)
  exit_day <- pmin(ifelse(is.na(day), users$observed_days, day), stop_day, 730)
  rows <- transform(users, time = exit_day, event = (day == exit_day) %in% TRUE)
  rows[rows$time >= 0, ]
}

fit_effect <- function(name, rows, weighted = TRUE, formula = Surv(time, event) ~ target) {
  rows$case_weight <- if (weighted) rows$weight else 1
  fit <- do.call(coxph, list(formula, rows, weights = rows$case_weight, robust = weighted))
  data.frame(name, estimate = unname(coef(fit)), error = sqrt(vcov(fit)[1, 1]))
}

list_balance <- function(covariate, stage) {
  means <- do.call(rbind, lapply(names(arms), function(arm) {
    values <- arms[[arm]][[covariate]]
    weights <- if (stage == "after") arms[[arm]]$weight else rep(1, length(values))
    estimate <- weighted.mean(values, weights)
    error <- sqrt(sum((weights * (values - estimate))^2)) / sum(weights)
    data.frame(name = paste(covariate, stage, arm), estimate, error)
  }))
  deviation <- sqrt(mean(vapply(arms, function(arm) var(arm[[covariate]]), 0)))
  rbind(means, data.frame(
    name = paste(covariate, stage, "difference"),
    estimate = diff(means$estimate) / deviation, error = sqrt(sum(means$error^2)) / deviation
  ))
}

infarctions <- follow_users("I21")
curves <- summary(survfit(Surv(time, event) ~ target, infarctions, weights = weight), times = c(365, 730))
controls <- c(
  cataract = "H25", cellulitis = "L03", knee_arthrosis = "M17", gallstones = "K80",
  kidney_stones = "N20", forearm_fracture = "S52", earwax = "H61", ingrown_nail = "L60"
)
write_estimates(
  data.frame(name = "attrition from_age_40", estimate = remaining[3], error = sqrt(remaining[3])),
  list_coefficients(paste("propensity", c("intercept", "age", "diabetes", "kidney")), model),
  do.call(rbind, unname(Map(list_balance, rep(c("age", "diabetes", "kidney"), each = 2), c("before", "after")))),
  data.frame(
    name = paste("survival", rep(names(arms), each = 2), c(365, 730)), estimate = curves$surv, error = curves$std.err
  ),
  fit_effect("effect crude", infarctions, FALSE),
  fit_effect("effect weighted", infarctions),
  fit_effect(
    "effect stratified", infarctions, FALSE,
    Surv(time, event) ~ target + strata(findInterval(score, c(0.33, 0.4, 0.5, 0.62)))
  ),
  fit_effect("effect on_treatment", follow_users("I21", as.numeric(users$end - users$start) + 30)),
  do.call(rbind, lapply(names(controls), function(name) fit_effect(paste("control", name), follow_users(controls[[name]]))))
)
