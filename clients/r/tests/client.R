# Runs against the loaded local cluster in RUVALE_PROFILE; ResearcherClientsTest starts one.

library(ruvale)

get_error_classes <- function(expression) class(tryCatch(expression, error = identity))

client <- read_profile("r")
query <- list(
  index = list(select = "first", where = "record_type = 'inpatient'"),
  variables = list(age = list(aggregate = "index", value = "age")),
  group_by = list(band = "CASE WHEN age >= 65 THEN '=\u00e4lter' ELSE 'NA' END"),
  measure = list(type = "count"),
  epsilon = 0.5
)

stopifnot(!estimate_query(client, query)$free, identical(dim(fetch_history(client)), c(0L, 8L)))
frame <- run_query(client, query)
released <- frame[!frame$suppressed, ]
cells <- Filter(function(cell) !cell$suppressed, attr(frame, "document")$cells)
stopifnot(
  setequal(released$band, c("=\u00e4lter", "NA")),
  identical(released$count, sapply(cells, function(cell) cell$count)),
  identical(run_query(client, query, epoch = fetch_latest_epoch(client)), frame),
  estimate_query(client, query)$free,
  fetch_budget(client)$epsilon_spent == 0.5,
  "ruvale_invalid_query" %in% get_error_classes(run_query(client, "measure: {type: mode}")),
  "ruvale_budget_exceeded" %in%
    get_error_classes(run_query(client, modifyList(query, list(epsilon = 1000))))
)

query_file <- tempfile()
for (charset in c("UTF-8", "UTF-16LE", "UTF-16BE")) {
  writeBin(iconv("\ufeffa: \u00e4\r\nb: 1\r\n", "UTF-8", charset, toRaw = TRUE)[[1]], query_file)
  stopifnot(identical(read_query(query_file), "a: \u00e4\nb: 1"))
}
for (charset in c("latin1", "UTF-16LE")) {
  writeBin(iconv("a: \u00e4\n", "UTF-8", charset, toRaw = TRUE)[[1]], query_file)
  stopifnot("ruvale_error" %in% get_error_classes(read_query(query_file)))
}

standardized <- modifyList(query, list(measure = list(
  type = "rate", event = "age > 70",
  standardize = list(by = list(old = "age > 50"), weights = c(true = 10, false = 1))
)))
stopifnot(
  grepl("weights has names", tryCatch(estimate_query(client, standardized), error = toString))
)
standardized$measure$standardize$weights <- c(1, 10)
assumed <- estimate_query(client, standardized, assume = c(persons = 1e6, events = 1e5))
stopifnot(assumed$status == "valid", assumed$predictions[[1]]$release_probability == 1)

query$group_by <- NULL
query$measure <- list(
  type = "quantiles", value = "age", bins = c(0, 40, 60, 75, 91), probabilities = c(0.25, 0.5)
)
quantiles <- run_query(client, query)
query$cohort <- "age + age = 3"
suppressed <- suppressWarnings(run_query(client, query))
stopifnot(
  identical(quantiles$probability, c(0.25, 0.5)),
  quantiles$lower_95 <= quantiles$quantile,
  quantiles$quantile <= quantiles$upper_95,
  identical(names(suppressed), names(quantiles)),
  is.na(suppressed$quantile),
  any(grepl("every cell is suppressed", attr(suppressed, "warnings"))),
  inherits(tryCatch(run_query(client, query), warning = identity), "ruvale_result_warning")
)

# A gateway's monitoring port is open, but speaks no TLS.
gateway <- client$gateways[[1]]
broken_gateway <- paste0("https://127.0.0.1:", as.integer(sub(".*:", "", gateway)) + 1)
client$gateways <- c(broken_gateway, gateway)
stopifnot("hospital-01" %in% fetch_schema(client)$sites, client$gateways[[1]] == gateway)
