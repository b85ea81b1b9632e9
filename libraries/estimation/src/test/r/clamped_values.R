# Computes the true values of ClampedEstimandTest from the pooled records, and
# writes them as JSON. Each design has a type, and the bounds of its numbers; the
# first number of a mean or a linear model is the outcome.
# Usage: Rscript clamped_values.R RECORDS DESIGNS OUTPUT

arguments <- commandArgs(trailingOnly = TRUE)
records <- read.csv(arguments[1])
records$pressure <- records$systolic_bp
records$bmi <- records$bmi / 10
records$days <- records$end_date - records$start_date
records$event <- !is.na(records$hba1c) & records$hba1c >= 65
records$death <- records$record_type == 4 & records$days <= 730
records$time <- pmin(records$days, 730)

compute_values <- function(design) {
  names <- vapply(design$numbers, function(number) number$name, "")
  persons <- records[complete.cases(records[names]), ]
  shares <- numeric()
  for (number in design$numbers) {
    values <- persons[[number$name]]
    shares <- c(shares, mean(values < number$min | values > number$max))
    persons[[number$name]] <- pmin(pmax(values, number$min), number$max)
  }
  terms <- c(names, "sex")
  fit <- switch(design$type,
    mean = lm(reformulate("1", names[1]), persons),
    linear = lm(reformulate(terms[-1], names[1]), persons),
    logistic = glm(reformulate(terms, "event"), binomial, persons),
    poisson = glm(
      reformulate(c(terms, "offset(log(time / 365.25))"), "death"),
      poisson, persons
    ),
    cox = survival::coxph(
      reformulate(terms, quote(survival::Surv(time, death))), persons
    )
  )
  list(
    values = I(unname(coef(fit))),
    shares = I(shares),
    deviation = I(sd(persons[[names[1]]]))
  )
}

designs <- jsonlite::read_json(arguments[2])
jsonlite::write_json(lapply(designs, compute_values), arguments[3], digits = NA)
