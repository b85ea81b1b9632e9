# The estimates of examples/papers/cancer_survival.R, from the pooled records and exact times.

source("src/test/r/pooled_records.R")
library(survival)

last_day <- as.Date("2025-12-31")
is_colorectal <- grepl("(^|\\|)C(18|19|20)", records$diagnoses)
is_death <- records$record_type == "death" & records$start <= last_day
cases <- select_first(records$record_type == "registry" & is_colorectal & records$age >= 15 & records$start <= last_day)
find_day <- function(condition) find_first_day(cases, cases$start, condition, 0, Inf)
death_day <- find_day(is_death)
cases$died <- !is.na(death_day)
cases$cancer_death <- (find_day(is_death & is_colorectal) == death_day) %in% TRUE
cases$time <- ifelse(cases$died, death_day, as.numeric(last_day - cases$start))
cases$stage <- factor(
  ifelse(grepl("C78", cases$diagnoses), "distant", ifelse(grepl("C77", cases$diagnoses), "regional", "local")),
  c("distant", "regional", "local")
)
cases$elderly <- cases$age >= 65
cases$band <- ifelse(cases$elderly, "from 65", "under 65")

list_survival <- function(name, rows, event, days = 730) {
  curve <- summary(survfit(Surv(rows$time, rows[[event]]) ~ 1), times = days)
  # An estimate needs enough events, and enough persons who are followed to its time.
  data.frame(name, estimate = curve$surv, error = curve$std.err, events = pmin(curve$n.event, curve$n.risk))
}

list_hazard_ratios <- function(name, fit) {
  data.frame(name, estimate = unname(coef(fit)), error = unname(sqrt(diag(vcov(fit)))))
}

# A person is at risk on the day of the diagnosis, and counts as operated after the day of surgery.
surgery_day <- find_day(grepl("44140", records$procedures))
surgery_day[is.na(surgery_day)] <- Inf
exit_day <- pmin(cases$time, 730)
has_event <- cases$cancer_death & cases$time <= 730
segments <- rbind(
  transform(cases, from = -1, to = pmin(exit_day, surgery_day), operated = 0, event = has_event & exit_day <= surgery_day),
  transform(cases, from = surgery_day, to = exit_day, operated = 1, event = has_event)
)
segments <- segments[segments$from < segments$to, ]

cells <- split(cases, paste(cases$stage, cases$band))
counts <- vapply(cells, nrow, 0, USE.NAMES = FALSE)
net <- do.call(rbind, lapply(split(cases, cases$elderly), list_survival, name = "", event = "cancer_death"))
age_weights <- c(0.42, 0.58)
causes <- summary(survfit(Surv(time, factor(2 * died - cancer_death, 0:2)) ~ 1, cases), times = c(365, 730))
write_estimates(
  data.frame(name = paste("persons", names(cells)), estimate = counts, error = sqrt(counts)),
  do.call(rbind, lapply(levels(cases$stage), function(stage) {
    list_survival(paste("survival", stage, c(365, 730)), cases[cases$stage == stage, ], "died", c(365, 730))
  })),
  do.call(rbind, lapply(names(cells), function(cell) list_survival(paste("survival", cell), cells[[cell]], "died"))),
  data.frame(
    name = "net survival", estimate = sum(age_weights * net$estimate), error = sqrt(sum((age_weights * net$error)^2))
  ),
  data.frame(
    name = c("cancer_death 365", "cancer_death 730", "other_death 730"),
    estimate = causes$pstate[c(3, 4, 6)], error = causes$std.err[c(3, 4, 6)],
    events = c(NA, NA, sum(cases$died & !cases$cancer_death & cases$time <= 730))
  ),
  list_hazard_ratios(
    paste("all_causes", c("stage=regional", "stage=local", "elderly")),
    coxph(Surv(exit_day, died & time <= 730) ~ stage + elderly, cases)
  ),
  list_hazard_ratios(
    paste("cancer", c("operated", "elderly")), coxph(Surv(from, to, event) ~ operated + elderly + strata(stage), segments)
  )
)
