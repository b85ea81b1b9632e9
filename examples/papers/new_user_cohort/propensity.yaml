attrition:
  from_2023: entry_date >= '2023-01-01'
  observed_for_a_year: observation_end IS NOT NULL
  from_age_40: age >= 40
measure:
  type: logistic_regression
  outcome: target
  covariates: {age: {value: age, min: 40, max: 90}, diabetes: diabetes, kidney: kidney}
  budget_weight: 4
budget_share: 0.1
