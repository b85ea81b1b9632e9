# Sends a paper's queries to one epoch, for a script with the arguments PROJECT [SHARE].

library(ruvale)

arguments <- commandArgs(trailingOnly = TRUE)
# The shares in a paper's queries add up to this.
written_share <- 0.5
# The part of the project's budget to spend. The default fits a network's default limit for a query.
total_share <- if (length(arguments) > 1) as.numeric(arguments[2]) else 0.1

client <- read_profile(arguments[1])
epoch <- fetch_latest_epoch(client)

# Runs the query of `lines`, with its `budget_share` scaled to `total_share`.
submit_lines <- function(lines) {
  text <- paste(lines, collapse = "\n")
  found <- regexpr("(?<=budget_share: )[0-9.]+", text, perl = TRUE)
  share <- as.numeric(regmatches(text, found)) * total_share / written_share
  regmatches(text, found) <- sprintf("%.6f", share)
  run_query(client, text, epoch = epoch, timeout = 600)
}
