group_by: {elderly: elderly}
measure:
  type: survival
  time: COALESCE(death_date, '2025-12-31') - diagnosis_date
  event: cancer_death
  bins: [0, 730]
budget_share: 0.03
