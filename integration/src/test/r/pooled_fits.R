# Fits the example studies on the pooled plaintext records with lm, glm and
# survfit, and writes the results as JSON.
# Usage: Rscript pooled_fits.R OUTPUT LINKS SITE_FILE...

arguments <- commandArgs(trailingOnly = TRUE)

read_site <- function(file) {
  rows <- read.csv(file, colClasses = "character", na.strings = "")
  rows$site <- sub("[.]csv$", "", basename(file))
  rows
}

records <- do.call(rbind, lapply(arguments[-(1:2)], read_site))
links <- read.csv(arguments[2], colClasses = "character")
link_index <- match(
  paste(records$site, records$record_id), paste(links$site, links$record_id)
)
records$person <- links$person_id[link_index]
records$start <- as.Date(records$start_date)
records$end <- as.Date(
  ifelse(is.na(records$end_date), records$start_date, records$end_date)
)
birth <- as.Date(records$birth_date, format = "%Y-%m-%d")
placeholder_dates <- c(
  paste0(c(1900:1914, 1970, 2000), "-01-01"),
  sprintf("19%1$02d-%1$02d-%1$02d", 1:12)
)
birth[birth %in% as.Date(placeholder_dates)] <- NA
# The generator's default date of the third site, which that site must learn.
third_site <- unique(records$site)[3]
birth[records$site == third_site & records$birth_date %in% "1950-06-15"] <- NA
years <- as.integer(format(records$start, "%Y")) -
  as.integer(format(birth, "%Y")) -
  (format(records$start, "%m%d") < format(birth, "%m%d"))
records$age <- ifelse(years < 0 | years > 115, NA, pmin(years, 90))
sex_initial <- tolower(substr(records$sex, 1, 1))
records$male <- ifelse(sex_initial %in% c("f", "m", "o"), sex_initial == "m", NA)
# The links are listed in the order of sites and slots, which breaks ties.
records <- records[order(records$start, link_index), ]

select_first <- function(condition) {
  rows <- records[which(condition), ]
  rows[!duplicated(rows$person), ]
}

# Returns the days from each anchor to the first record in the window, or NA.
find_first_day <- function(index, anchor, condition, from, to) {
  rows <- records[which(condition), ]
  days <- as.numeric(rows$start - anchor[match(rows$person, index$person)])
  inside <- which(days >= from & days <= to)
  days[inside][match(index$person, rows$person[inside])]
}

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
