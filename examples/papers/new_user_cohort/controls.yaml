measure:
  type: cox_regression
  time: COALESCE(outcome_date, observation_end) - entry_date
  event: outcome_date IS NOT NULL
  bins: [0, 730]
  covariates: {target: target}
  weight: {inverse_probability: score, treatment: target, max: 5}
  for_each:
    outcome: [cataract, cellulitis, knee_arthrosis, gallstones, kidney_stones, forearm_fracture, earwax, ingrown_nail]
budget_share: 0.12
