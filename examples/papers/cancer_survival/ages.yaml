group_by: {stage: stage, elderly: elderly}
measure:
  type: survival
  time: COALESCE(death_date, '2025-12-31') - diagnosis_date
  event: death_date IS NOT NULL
  bins: [0, 730]
budget_share: 0.08
