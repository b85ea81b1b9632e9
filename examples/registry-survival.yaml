# Two-year survival after a first cancer registry entry, with deaths from any site.
# Follow-up ends at death or on 2025-12-31. Each interval of each group needs about 35 deaths at
# this epsilon, so finer bins and a group_by need more than 100,000 persons.
index:
  select: first
  where: record_type = 'registry' AND has_code(principal_diagnosis, 'C00-C97') AND start_date <= '2025-12-31'
variables:
  diagnosis_date: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  death_date:
    aggregate: first
    value: start_date
    where: record_type = 'death' AND start_date <= '2025-12-31'
    window: {anchor: start_date, from: 0}
cohort: age >= 18
measure:
  type: survival
  time: COALESCE(death_date, '2025-12-31') - diagnosis_date
  event: death_date IS NOT NULL
  bins: [0, 365, 730]
epsilon: 1.0
