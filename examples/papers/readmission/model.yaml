cohort: NOT died AND NOT recent_stay
measure:
  type: logistic_regression
  outcome: readmitted
  covariates:
    age: {value: age, bins: [65, 70, 78, 91]}
    male: male
    diabetes: diabetes
    kidney: kidney
    lung: lung
budget_share: 0.12
