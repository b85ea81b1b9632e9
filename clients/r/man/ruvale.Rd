\name{ruvale}
\alias{ruvale}
\alias{create_client}
\alias{read_profile}
\alias{read_query}
\alias{run_query}
\alias{run_on_dummy_data}
\alias{estimate_query}
\alias{cancel_query}
\alias{fetch_history}
\alias{fetch_budget}
\alias{fetch_latest_epoch}
\alias{fetch_schema}
\title{Run cohort queries on a Ruvale network}
\description{
  Requests fail over between gateways, and honour \env{HTTPS_PROXY} and \env{NO_PROXY}.
  Repeating a call after any failure never debits a query
  twice. \code{estimate_query} validates a query and returns its cost and noise for free.
}
\usage{
read_profile(project, profile = Sys.getenv("RUVALE_PROFILE", "~/.config/ruvale"))
create_client(project, gateways, token, ca_certificate)
read_query(file)
run_query(client, query, epoch = NULL, timeout = 60)
run_on_dummy_data(query, people = 100000, command = "ruvale")
estimate_query(client, query, assume = NULL)
cancel_query(client, query_id)
fetch_history(client)
fetch_budget(client)
fetch_latest_epoch(client)
fetch_schema(client)
}
\arguments{
  \item{project}{The project's name.}
  \item{profile}{A profile or a local cluster's directory.}
  \item{gateways}{The gateways' base URLs.}
  \item{token}{A bearer token of the project.}
  \item{ca_certificate}{The network's PEM certificate file.}
  \item{file}{A YAML or JSON query file.}
  \item{client}{The value of \code{read_profile} or \code{create_client}.}
  \item{query}{YAML or JSON text, or a named list. In a list, write a one-element array as
    \code{list(x)}.}
  \item{assume}{The counts of one group, such as \code{c(persons = 10000, events = 500)}. The
    result's \code{predictions} then has each measure's chance of release and interval width.}
  \item{people}{The number of generated persons.}
  \item{command}{The command line that generates and queries them, with any leading arguments.}
  \item{query_id}{The id of an open query, from \code{fetch_history}. A debit is not refunded.}
  \item{epoch}{The epoch to run on. By default a stored result is returned, and a new query uses
    the newest epoch.}
  \item{timeout}{The seconds after which a query that waits for a site or for capacity is refused.}
}
\value{
  \code{run_query} and \code{run_on_dummy_data} return a data frame with one row for each cell, survival interval, quantile or
  regression term, and the attributes \code{epoch}, \code{newer_epoch}, \code{warnings} and
  \code{document} (the whole result). Each of the \code{warnings} is also signalled, with the class
  \code{ruvale_result_warning}. A study adds \code{measures}, a list with the frame of each measure,
  and the frame \code{attrition}.

  A refusal is an error of the classes \code{ruvale_CODE} (such as \code{ruvale_budget_exceeded}),
  \code{ruvale_refusal} and \code{ruvale_error}, with the fields \code{code}, \code{retryable} and
  \code{site}. When no gateway answers, or a query is still running 20 s after its timeout, the
  class is \code{ruvale_gateway_unreachable}.
}
