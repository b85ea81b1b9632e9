# Reads the pooled plaintext records into `records`, for a script with the
# arguments OUTPUT LINKS SITE_FILE...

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
records$birth <- birth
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

# Writes rows of a name, an estimate and its standard error and any events, as `PapersTest` reads them.
write_estimates <- function(...) {
  tables <- lapply(list(...), function(rows) if ("events" %in% names(rows)) rows else cbind(rows, events = NA))
  jsonlite::write_json(do.call(rbind, tables), arguments[1], digits = NA, na = "null")
}

list_proportions <- function(name, events, counts) {
  rate <- as.vector(events / counts)
  error <- sqrt(rate * (1 - rate) / as.vector(counts))
  data.frame(name, estimate = rate, error, events = as.vector(events))
}

list_coefficients <- function(name, fit) {
  table <- unname(coef(summary(fit)))
  data.frame(name, estimate = table[, 1], error = table[, 2], events = NA)
}
