# The exported functions; man/ruvale.Rd documents them.

# The fields that the format "rows" adds to a stored result.
table_fields <- c("rows", "columns", "tables", "attrition_table", "all_warnings", "query")

create_client <- function(project, gateways, token, ca_certificate) {
  list2env(list(
    project_path = paste0("/v1/projects/", curl::curl_escape(project)),
    # The process id spreads clients over gateways without touching the user's random seed.
    gateways = gateways[(seq_along(gateways) + Sys.getpid()) %% length(gateways) + 1],
    token = token,
    ca_certificate = normalizePath(ca_certificate, mustWork = TRUE)
  ))
}

read_profile <- function(project, profile = Sys.getenv("RUVALE_PROFILE", "~/.config/ruvale")) {
  create_client(
    project,
    gateways = unlist(jsonlite::read_json(file.path(profile, "profile.json"))$gateways),
    token = readLines(file.path(profile, "tokens", "projects", project), n = 1, warn = FALSE),
    ca_certificate = file.path(profile, "ca.pem")
  )
}

# Windows PowerShell writes UTF-16 with a byte-order mark.
read_query <- function(file) {
  bytes <- if (is.character(file) && file.exists(file)) readBin(file, "raw", file.size(file))
  is_utf16 <- paste(bytes[1:2], collapse = "") %in% c("fffe", "feff")
  if (is_utf16) {
    file <- rawConnection(iconv(list(bytes), "UTF-16", "UTF-8", toRaw = TRUE)[[1]])
    on.exit(close(file))
  }
  lines <- readLines(file, encoding = "UTF-8", warn = FALSE)
  if (!all(validUTF8(lines)) || (!is_utf16 && any(bytes == 0))) {
    stop(errorCondition(
      "file is neither UTF-8 nor UTF-16 with a byte-order mark; save it as UTF-8",
      class = "ruvale_error"
    ))
  }
  sub("^\ufeff", "", paste(lines, collapse = "\n"))
}

run_query <- function(client, query, epoch = NULL, timeout = 60) {
  response <- retry_while_overloaded(client, format_query(query), epoch, timeout)
  create_result(response$document, response$headers[["ruvale-newer-epoch"]])
}

run_on_dummy_data <- function(query, people = 100000, command = "ruvale") {
  input <- tempfile()
  output <- tempfile()
  errors <- tempfile()
  on.exit(unlink(c(input, output, errors)))
  # The argument `input` of system2 would convert the text to the locale's encoding.
  writeBin(charToRaw(enc2utf8(format_query(query))), input)
  arguments <- c(
    command[-1], "query", "--dummy-data", "--rows", "--people", sprintf("%.0f", people), "-"
  )
  status <- system2(
    command[1], shQuote(arguments),
    stdout = output, stderr = errors, stdin = input
  )
  if (status != 0) {
    stop(errorCondition(paste(readLines(errors), collapse = "\n"), class = "ruvale_error"))
  }
  create_result(jsonlite::read_json(output), NULL)
}

create_result <- function(document, newer_epoch) {
  messages <- as.character(document[["all_warnings"]])
  for (message in messages) {
    warning(warningCondition(message, class = "ruvale_result_warning"))
  }
  structure(
    convert_to_frame(document$rows, document$columns),
    document = document[setdiff(names(document), table_fields)],
    measures = if (!is.null(document[["tables"]])) {
      lapply(document$tables, function(table) convert_to_frame(table$rows, table$columns))
    },
    attrition = if (!is.null(document[["attrition"]])) {
      convert_to_frame(document$attrition_table$rows, document$attrition_table$columns)
    },
    epoch = document$epoch,
    newer_epoch = if (!is.null(newer_epoch)) as.integer(newer_epoch),
    warnings = messages
  )
}

estimate_query <- function(client, query, assume = NULL) {
  path <- paste0(client$project_path, "/queries?dry_run=true")
  if (!is.null(assume)) {
    text <- if (is.null(names(assume))) assume else paste0(names(assume), "=", assume)
    path <- paste0(path, "&assume=", curl::curl_escape(paste(text, collapse = ",")))
  }
  send_request(client, path, format_query(query))$document
}

cancel_query <- function(client, query_id) {
  path <- paste0(client$project_path, "/queries/", curl::curl_escape(query_id))
  send_request(client, path, method = "DELETE")$document
}

fetch_history <- function(client) {
  path <- paste0(client$project_path, "/queries")
  page <- send_request(client, path)$document
  entries <- page$queries
  while (!is.null(page$next_before)) {
    page <- send_request(client, sprintf("%s?before=%.0f", path, page$next_before))$document
    entries <- c(entries, page$queries)
  }
  columns <- c(
    "query_id", "name", "status", "code", "epoch", "epsilon_spent", "member", "submitted_at"
  )
  convert_to_frame(entries, columns)
}

fetch_budget <- function(client) {
  send_request(client, client$project_path)$document
}

fetch_latest_epoch <- function(client) {
  send_request(client, "/v1/epochs")$document$latest
}

fetch_schema <- function(client) {
  send_request(client, "/v1/schema")$document
}

retry_while_overloaded <- function(client, text, epoch, timeout) {
  deadline <- get_time() + timeout
  is_outcome_unknown <- FALSE
  repeat {
    outcome <- tryCatch(submit_query(client, text, epoch, timeout), ruvale_refusal = identity)
    if (!inherits(outcome, "ruvale_refusal")) {
      return(outcome)
    }
    is_outcome_unknown <- is_outcome_unknown || isTRUE(outcome$problem[["outcome_unknown"]])
    timeout <- deadline - get_time() - outcome$retry_delay_seconds
    if (outcome$code != "overloaded" || outcome$retry_delay_seconds == 0 || timeout <= 0) {
      stop(if (is_outcome_unknown) add_possible_debit(outcome) else outcome)
    }
    Sys.sleep(outcome$retry_delay_seconds)
  }
}

submit_query <- function(client, text, epoch, timeout) {
  deadline <- get_time() + timeout
  path <- paste0(
    client$project_path, sprintf("/queries?format=rows&timeout=%d", max(1, floor(timeout))),
    sprintf("&epoch=%d", epoch)
  )
  query_id <- NULL
  tryCatch(
    {
      response <- send_request(client, path, text, timeout)
      while (response$status == 202) {
        query_id <- response$document$query_id
        path <- paste0(response$headers$location, "?format=rows")
        response <- send_request(client, path, timeout = deadline - get_time())
      }
      response
    },
    ruvale_error = function(error) stop(mark_unknown_outcome(error, query_id, deadline))
  )
}

# Adds to `error` that the query may be debited, unless a gateway has reported the outcome.
# `query_id` is NULL until a gateway has answered 202.
mark_unknown_outcome <- function(error, query_id, deadline) {
  if (inherits(error, "ruvale_refusal")) {
    may_be_admitted <- !is.null(query_id) || error$code %in% gateway_failure_codes
    if (!may_be_admitted || !is.null(error$problem[["debited"]])) {
      return(error)
    }
  } else if (!is.null(query_id) && get_time() > deadline) {
    error$message <- paste("query", query_id, "did not finish within its timeout")
  }
  add_possible_debit(error)
}

# The C locale has no encoding, so R would escape each byte of a script's non-ASCII literals.
mark_utf8 <- function(value) {
  if (is.factor(value)) {
    levels(value) <- mark_utf8(levels(value))
  } else if (is.list(value)) {
    value[] <- lapply(value, mark_utf8)
  } else if (is.character(value) && length(value) > 0) {
    Encoding(value) <- sub("unknown", "UTF-8", Encoding(value), fixed = TRUE)
  }
  if (!is.null(names(value))) {
    names(value) <- mark_utf8(names(value))
  }
  value
}

format_query <- function(query) {
  if (Sys.getlocale("LC_CTYPE") %in% c("C", "POSIX")) {
    query <- mark_utf8(query)
  }
  if (is.character(query)) {
    return(paste(query, collapse = "\n"))
  }
  check_weights(query)
  as.character(jsonlite::toJSON(query, auto_unbox = TRUE, digits = NA))
}

# JSON drops a vector's names, and the gateway assigns the weights by position.
check_weights <- function(fields) {
  weights <- fields[["weights"]]
  if (is.numeric(weights) && !is.null(names(weights))) {
    stop(errorCondition(
      "weights has names, but is read by position; sort it like the strata and use unname()",
      class = "ruvale_error"
    ))
  }
  for (field in Filter(is.list, fields)) {
    check_weights(field)
  }
}

# jsonlite's own simplification would turn the label "NA" into a missing value.
convert_to_frame <- function(rows, columns) {
  get_column <- function(name) {
    c(logical(0), unlist(lapply(rows, function(row) if (is.null(row[[name]])) NA else row[[name]])))
  }
  data.frame(sapply(unlist(columns), get_column, simplify = FALSE), check.names = FALSE)
}
