measures:
  crude:
    type: cox_regression
    time: COALESCE(outcome_date, observation_end) - entry_date
    event: outcome_date IS NOT NULL
    bins: [0, 730]
    covariates: {target: target}
  weighted:
    type: cox_regression
    time: COALESCE(outcome_date, observation_end) - entry_date
    event: outcome_date IS NOT NULL
    bins: [0, 730]
    covariates: {target: target}
    weight: {inverse_probability: score, treatment: target, max: 5}
  stratified:
    type: cox_regression
    time: COALESCE(outcome_date, observation_end) - entry_date
    event: outcome_date IS NOT NULL
    bins: [0, 730]
    covariates: {target: target}
    strata: {score: {value: score, bins: [0, 0.33, 0.4, 0.5, 0.62, 1]}}
  on_treatment:
    type: cox_regression
    time: LEAST(outcome_date, observation_end, treatment_end + 30) - entry_date
    event: outcome_date <= treatment_end + 30
    bins: [0, 730]
    covariates: {target: target}
    weight: {inverse_probability: score, treatment: target, max: 5}
budget_share: 0.09
