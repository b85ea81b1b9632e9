title: Heart failure readmission, crude and age-standardized rates by sex
episodes:
  stay: {where: record_type = 'inpatient', max_gap: 1}
index:
  select: first
  from: stay
  where: has_code(diagnoses, 'I50') AND start_date < '2025-11-01'
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: "COALESCE(sex = 'male', FALSE)"}
  stay_days: {aggregate: index, value: end_date - start_date}
  diabetes:
    aggregate: exists
    where: has_code(diagnoses, 'E10-E14')
    window: {anchor: start_date, from: -365, to: 0}
  died: {aggregate: exists, where: record_type = 'death', window: {anchor: end_date, to: 0}}
  readmitted: {aggregate: exists, from: stay, window: {anchor: end_date, from: 1, to: 30}}
cohort: age >= 65 AND NOT died
group_by: {male: male}
measures:
  crude: {type: rate, event: readmitted}
  standardized:
    type: rate
    event: readmitted
    standardize: {by: {age: {value: age, bins: [65, 75, 85, 91]}}, weights: [0.55, 0.33, 0.12]}
epsilon: 1.0
