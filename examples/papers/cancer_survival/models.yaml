measures:
  all_causes:
    type: cox_regression
    time: COALESCE(death_date, '2025-12-31') - diagnosis_date
    event: death_date IS NOT NULL
    bins: [0, 730]
    covariates: {stage: stage, elderly: elderly}
  cancer:
    type: cox_regression
    time: COALESCE(death_date, '2025-12-31') - diagnosis_date
    event: cancer_death
    bins: [0, 730]
    strata: {stage: stage}
    split_at: [surgery_date]
    covariates: {operated: surgery_date IS NOT NULL, elderly: elderly}
budget_share: 0.15
