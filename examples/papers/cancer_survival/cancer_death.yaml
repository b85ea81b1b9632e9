measure:
  type: survival
  time: COALESCE(death_date, '2025-12-31') - diagnosis_date
  event: cancer_death
  competing_event: death_date IS NOT NULL
  bins: [0, 365, 730]
budget_share: 0.06
