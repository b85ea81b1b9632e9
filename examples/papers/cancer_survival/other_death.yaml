measure:
  type: survival
  time: COALESCE(death_date, '2025-12-31') - diagnosis_date
  event: death_date IS NOT NULL AND NOT cancer_death
  competing_event: cancer_death
  bins: [0, 730]
budget_share: 0.1
