# The scripts append further variables, the cohort, the measures and their cost.
episodes:
  stay: {where: record_type = 'inpatient', max_gap: 1}
index:
  select: all
  limit: 3
  from: stay
  where: has_code(principal_diagnosis, 'I50') AND age >= 65 AND end_date <= '2025-11-30'
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: "COALESCE(sex = 'male', FALSE)"}
  hospital:
    aggregate: last
    value: site
    where: record_type = 'inpatient' AND start_date BETWEEN index.start_date AND index.end_date
  died: {aggregate: exists, where: record_type = 'death', window: {anchor: end_date, to: 0}}
  recent_stay:
    aggregate: exists
    from: stay
    where: has_code(principal_diagnosis, 'I50') AND index.start_date - end_date BETWEEN 1 AND 30
  readmitted: {aggregate: exists, from: stay, window: {anchor: end_date, from: 1, to: 30}}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14')", window: {anchor: start_date, to: 0}}
  kidney: {aggregate: exists, where: "has_code(diagnoses, 'N18')", window: {anchor: start_date, to: 0}}
  lung: {aggregate: exists, where: "has_code(diagnoses, 'J44')", window: {anchor: start_date, to: 0}}
