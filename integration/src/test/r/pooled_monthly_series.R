# The estimates of examples/papers/monthly_series.R, from the pooled records and exact birth dates.

source("src/test/r/pooled_records.R")

select_last <- function(condition) {
  rows <- records[which(condition), ]
  rows[!duplicated(rows$person, fromLast = TRUE), ]
}

persons <- select_last(!is.na(records$age))
sexes <- select_last(!is.na(records$male))
persons$male <- sexes$male[match(persons$person, sexes$person)] %in% TRUE
birth_year <- as.integer(format(persons$birth, "%Y"))
birthday <- format(persons$birth, "%m%d")
spells <- records[records$record_type == "observation_period", ]
opioids <- records[grepl("N02A", records$medications), ]
months <- seq(as.Date("2023-01-01"), by = "month", length.out = 37)

count_month <- function(index) {
  day <- months[index]
  age <- as.integer(format(day, "%Y")) - birth_year - (format(day, "%m%d") < birthday)
  is_observed <- function(days) {
    persons$person %in% spells$person[spells$start + days <= day & spells$end >= day]
  }
  has_opioid <- function(from, to) {
    persons$person %in% opioids$person[opioids$start >= from & opioids$start < to]
  }
  stratum <- paste(
    cut(pmin(age, 90), c(18, 45, 65, 91), right = FALSE), ifelse(persons$male, "male", "female")
  )
  prescribed <- has_opioid(day, months[index + 1])
  cohorts <- list(prevalent = is_observed(0), new = is_observed(365) & !has_opioid(day - 365, day))
  do.call(rbind, lapply(names(cohorts), function(cohort) {
    member <- cohorts[[cohort]] & age >= 18
    counts <- table(stratum[member])
    data.frame(
      cohort, period = format(day), stratum = names(counts), count = as.vector(counts),
      events = as.vector(tapply(prescribed[member], stratum[member], sum))
    )
  }))
}

cells <- do.call(rbind, lapply(1:36, count_month))
totals <- aggregate(cbind(events, count) ~ period + cohort, cells, sum)
fits <- lapply(split(totals, totals$cohort), function(series) {
  series$month <- 1:36 - 19
  list_coefficients(
    paste(series$cohort[1], c("intercept", "slope", "level change", "slope change")),
    lm(log(events / count) ~ month * (month >= 0), series)
  )
})
strata <- with(cells, list_proportions(paste(cohort, period, stratum), events, count))
weights <- rep(c(34.7, 26.5, 19.5), each = 2) / 161.4
is_new <- cells$cohort == "new"
write_estimates(
  with(totals, list_proportions(paste(cohort, period), events, count)), strata, fits$prevalent, fits$new,
  data.frame(
    name = paste("standardized", months[1:36]),
    estimate = colSums(weights * matrix(strata$estimate[is_new], 6)),
    error = sqrt(colSums((weights * matrix(strata$error[is_new], 6))^2)),
    events = NA
  )
)
