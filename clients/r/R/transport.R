# HTTPS requests that fail over between gateways, by the rules in docs/guides/researchers.md.

wait_seconds <- 1
initial_timeout_seconds <- 1.5
max_timeout_seconds <- 12
retry_delay_seconds <- 0.2
response_timeout_seconds <- 20
max_outage_seconds <- 10
max_immediate_failure_seconds <- 0.5
gateway_failure_codes <- c("unavailable", "control_unavailable")

get_time <- function() proc.time()[["elapsed"]]

# By default POSTs `body`, or GETs without one. Signals the refusal unless the status is 2xx.
# `timeout` is the query's remaining time in seconds, which extends the retries. It is negative
# once the query's timeout has passed.
send_request <- function(client, path, body = NULL, timeout = 0, method = NULL) {
  last_contact <- get_time()
  deadline <- last_contact + timeout + response_timeout_seconds
  attempt_timeout <- initial_timeout_seconds
  outcome <- simpleError("timeout")
  is_refusal <- FALSE
  has_abandoned_copy <- FALSE
  request <- list(body = body, method = method, key = create_idempotency_key())
  repeat {
    delay <- retry_delay_seconds
    for (gateway in client$gateways) {
      start <- get_time()
      if (start >= deadline) {
        break
      }
      timeouts <- list(idle = attempt_timeout, total = deadline - start)
      url <- paste0(gateway, path)
      outcome <- tryCatch(send_to_gateway(client, url, request, timeouts), error = identity)
      if (!inherits(outcome, "error")) {
        return(outcome)
      }
      is_refusal <- inherits(outcome, "ruvale_refusal")
      if (is_refusal && !outcome$code %in% gateway_failure_codes) {
        # The ledger has no entry of such a refusal, so it would admit a late copy of the request.
        is_unrecorded <- outcome$code == "overloaded" && is.null(outcome$problem[["debited"]])
        stop(if (has_abandoned_copy && is_unrecorded) add_possible_debit(outcome) else outcome)
      }
      if (is_refusal || get_time() - start > max_immediate_failure_seconds) {
        has_abandoned_copy <- TRUE
        last_contact <- get_time()
      }
      delay <- max(delay, outcome$retry_delay_seconds)
      client$gateways <- c(setdiff(client$gateways, gateway), gateway)
    }
    if (get_time() + delay > deadline || get_time() > last_contact + max_outage_seconds) {
      break
    }
    Sys.sleep(delay)
    attempt_timeout <- min(2 * attempt_timeout, max_timeout_seconds)
  }
  if (is_refusal) {
    stop(outcome)
  }
  stop(errorCondition(
    paste0("no answer from ", toString(client$gateways), ": ", conditionMessage(outcome)),
    class = c("ruvale_gateway_unreachable", "ruvale_error")
  ))
}

# `timeouts` has the seconds without progress, `idle`, and those of the whole transfer, `total`.
send_to_gateway <- function(client, url, request, timeouts) {
  handle <- curl::new_handle(
    cainfo = client$ca_certificate,
    followlocation = FALSE,
    # A new connection detects a paused gateway sooner than libcurl's averaged speed does.
    forbid_reuse = TRUE,
    connecttimeout_ms = ceiling(timeouts$idle * 1000),
    low_speed_limit = 1,
    low_speed_time = ceiling(timeouts$idle),
    timeout_ms = ceiling(timeouts$total * 1000)
  )
  revocation_lists <- file.path(dirname(client$ca_certificate), "crl.pem")
  if (file.exists(revocation_lists)) {
    curl::handle_setopt(handle, crlfile = revocation_lists)
  }
  curl::handle_setheaders(
    handle,
    Authorization = paste("Bearer", client$token),
    `Content-Type` = "application/yaml",
    `Idempotency-Key` = request$key,
    Prefer = paste0("wait=", wait_seconds)
  )
  if (!is.null(request$body)) {
    curl::handle_setopt(handle, copypostfields = charToRaw(enc2utf8(request$body)))
  }
  if (!is.null(request$method)) {
    curl::handle_setopt(handle, customrequest = request$method)
  }
  response <- curl::curl_fetch_memory(url, handle)
  text <- rawToChar(response$content)
  Encoding(text) <- "UTF-8"
  document <- jsonlite::parse_json(text)
  headers <- curl::parse_headers_list(response$headers)
  if (response$status_code >= 300) {
    stop(create_refusal(document, headers[["retry-after"]]))
  }
  list(status = response$status_code, headers = headers, document = document)
}

# R's random numbers would repeat after set.seed(), and a draw would change the caller's stream.
create_idempotency_key <- function() {
  paste0(basename(tempfile("")), format(Sys.time(), "-%Y%m%d%H%M%OS6"))
}

# Adds to `error` that the query may be debited, unless it reports a debit already.
add_possible_debit <- function(error) {
  if (isTRUE(error$problem[["debited"]])) {
    return(error)
  }
  if (inherits(error, "ruvale_refusal")) {
    error$problem[c("debited", "outcome_unknown")] <- TRUE
  }
  error$message <- paste0(error$message, ". The query may be debited; if so, repeating it is free")
  error
}

create_refusal <- function(problem, retry_after) {
  errorCondition(
    paste0(problem$code, ": ", problem$detail),
    code = problem$code,
    retryable = isTRUE(problem$retryable),
    retry_delay_seconds = max(0, strtoi(retry_after, base = 10), na.rm = TRUE),
    site = problem[["site"]],
    problem = problem,
    class = c(paste0("ruvale_", problem$code), "ruvale_refusal", "ruvale_error")
  )
}
