# The estimates of examples/papers/readmission.R, from the pooled records, with every index stay.

source("src/test/r/pooled_records.R")

rows <- records[records$record_type == "inpatient", ]
rows <- rows[order(rows$person), ]
previous_end <- ave(as.numeric(rows$end), rows$person, FUN = \(x) c(-Inf, head(cummax(x), -1)))
episode <- cumsum(as.numeric(rows$start) > previous_end + 1)
stays <- rows[!duplicated(episode), ]
stays$end <- as.Date(as.vector(tapply(as.numeric(rows$end), episode, max)), origin = "1970-01-01")
stays$hospital <- rows$site[!duplicated(episode, fromLast = TRUE)]
stays$heart_failure <- startsWith(stays$diagnoses, "I50")
index <- stays[which(stays$heart_failure & stays$age >= 65 & stays$end <= "2025-11-30"), ]

# Returns whether a person of `index` has one of `others` for which `condition(index, other)` holds.
has_record <- function(others, condition) {
  pairs <- merge(
    data.frame(person = index$person, row = seq_len(nrow(index))),
    data.frame(person = others$person, other = seq_len(nrow(others)))
  )
  seq_len(nrow(index)) %in% pairs$row[condition(index[pairs$row, ], others[pairs$other, ])]
}

has_diagnosis <- function(code) {
  has_record(records[grepl(code, records$diagnoses), ], \(x, y) y$start <= x$start)
}

index$male <- index$male %in% TRUE
index$diabetes <- has_diagnosis("E1[0-4]")
index$kidney <- has_diagnosis("N18")
index$lung <- has_diagnosis("J44")
index$readmitted <- has_record(stays, \(x, y) as.numeric(y$start - x$end) %in% 1:30)
died <- has_record(records[records$record_type == "death", ], \(x, y) y$start <= x$end)
recent <- has_record(stays[stays$heart_failure, ], \(x, y) as.numeric(x$start - y$end) %in% 1:30)
index <- index[!died & !recent, ]

model <- glm(
  readmitted ~ cut(age, c(65, 70, 78, 91), right = FALSE) + male + diabetes + kidney + lung,
  family = binomial, data = index
)
effects <- glm(readmitted ~ 0 + hospital, family = binomial, data = index, offset = predict(model))
counts <- table(index$hospital)
shares <- c("male", "diabetes", "kidney", "lung", "readmitted")
event_count <- sum(index$readmitted)
ranks <- rank(fitted(model))[index$readmitted]
write_estimates(
  list_proportions(paste("share", shares), colSums(index[shares]), nrow(index)),
  list_coefficients(
    paste("model", c("intercept", "age=[70,78)", "age=[78,91)", shares[1:4])), model
  ),
  list_proportions(paste("crude", names(counts)), tapply(index$readmitted, index$hospital, sum), counts),
  list_coefficients(paste("log odds ratio", names(counts)), effects),
  # These have no interval in the paper; `error` is the tolerance's unit.
  data.frame(
    name = c("attrition no_recent_stay", "c statistic", paste("expected", names(counts))),
    estimate = c(
      nrow(index), (mean(ranks) - (event_count + 1) / 2) / (nrow(index) - event_count),
      unname(tapply(fitted(model), index$hospital, mean))
    ),
    error = c(sqrt(nrow(index)), 0.01, sqrt(0.25 / as.vector(counts))), events = NA
  )
)
