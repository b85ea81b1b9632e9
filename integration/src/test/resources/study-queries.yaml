# Prevalence by sex and age, without an index record.
variables:
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14') OR hba1c >= 6.5"}
  sex: {aggregate: last, value: sex}
  age: {aggregate: max, value: age}
group_by:
  sex: sex
  age_band: {value: age, bins: [0, 18, 45, 65, 91]}
measure: {type: rate, event: diabetes}
---
# Persons at each index site, by calendar quarter and record type.
index: {select: last, where: "year(start_date) = 2025 and record_type not in ('death', 'registry')"}
variables:
  site: {aggregate: index, value: site}
  type: {aggregate: index, value: record_type}
  month: {aggregate: index, value: MONTH(start_date)}
group_by:
  site: site
  type: type
  quarter: CASE WHEN month <= 3 THEN 1 WHEN month <= 6 THEN 2 WHEN month <= 9 THEN 3 ELSE 4 END
measure: {type: count}
---
# A comorbidity score from a year of history, and length of stay.
index: {select: last, where: record_type = 'inpatient'}
variables:
  stay: {aggregate: index, value: end_date - start_date + 1}
  heart: {aggregate: exists, where: "has_code(diagnoses, 'I21', 'I22', 'I25.2', 'I50')", window: {anchor: start_date, from: -365, to: 0}}
  lung: {aggregate: exists, where: "has_code(diagnoses, 'J40-J47', 'J60-J67')", window: {anchor: start_date, from: -365, to: 0}}
  kidney: {aggregate: max, value: "CASE WHEN has_code(diagnoses, 'N18', 'N19') THEN 2 ELSE 0 END", window: {anchor: start_date, to: 0}}
  cancer: {aggregate: exists, where: "has_code(diagnoses, 'C00-C97')", window: {anchor: start_date, to: -1}}
group_by:
  score:
    value: >-
      CASE WHEN heart THEN 1 ELSE 0 END + CASE WHEN lung THEN 1 ELSE 0 END + COALESCE(kidney, 0)
      + 2 * CASE WHEN cancer THEN 1 ELSE 0 END
    bins: [0, 1, 2, 3, 7]
measure: {type: mean, value: stay, min: 1, max: 30}
---
# Total cost over its whole range, in a cohort that compares two sums.
variables:
  total: {aggregate: sum, value: cost}
  inpatient_cost: {aggregate: sum, value: cost, where: record_type = 'inpatient'}
  visits: {aggregate: count}
cohort: inpatient_cost * 100 >= total * 33.3 AND total > 250.5 * visits
measure: {type: mean, value: total, min: 0, max: 1000000}
---
# A comparison of two mean values for each person, multiplied out.
index: {select: first, where: systolic_bp IS NOT NULL}
variables:
  early_sum: {aggregate: sum, value: systolic_bp, window: {anchor: start_date, to: 180}}
  early_count: {aggregate: count, value: systolic_bp, window: {anchor: start_date, to: 180}}
  late_sum: {aggregate: sum, value: systolic_bp, window: {anchor: start_date, from: 181}}
  late_count: {aggregate: count, value: systolic_bp, window: {anchor: start_date, from: 181}}
cohort: late_count > 0
measure: {type: rate, event: late_sum * early_count < early_sum * late_count}
---
# The same comparison for cost, whose sums are wider.
variables:
  acute_sum: {aggregate: sum, value: cost, where: record_type = 'inpatient'}
  acute_count: {aggregate: count, where: record_type = 'inpatient'}
  other_sum: {aggregate: sum, value: cost, where: record_type <> 'inpatient'}
  other_count: {aggregate: count, where: record_type != 'inpatient'}
cohort: acute_count > 0 AND other_count > 0
measure: {type: rate, event: "acute_sum * LEAST(other_count, 1000) > 10.5 * other_sum * LEAST(acute_count, 1000)"}
---
# A linear regression with a square, an interaction and a count as terms.
index: {select: first, where: "record_type = 'inpatient' AND cost IS NOT NULL"}
variables:
  cost: {aggregate: index, value: cost}
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  stay: {aggregate: index, value: end_date - start_date}
  visits: {aggregate: count, exclude_index: true}
measure:
  type: linear_regression
  outcome: {value: cost, min: 0, max: 1000000}
  covariates:
    age: {value: age, min: 0, max: 90}
    age_squared: {value: age * age, min: 0, max: 8100}
    male: male
    male_age: {value: CASE WHEN male THEN age ELSE 0 END, min: 0, max: 90}
    stay: {value: stay, min: 0, max: 60}
    visits: {value: visits, min: 0, max: 20}
---
# A linear regression of a sum of costs, with bounds above one record's range.
variables:
  total: {aggregate: sum, value: cost}
  visits: {aggregate: count}
measure:
  type: linear_regression
  outcome: {value: total, min: 0, max: 5000000}
  covariates: {visits: {value: visits, min: 1, max: 100}}
---
# The mean of a sum of costs, with bounds above one record's range.
variables:
  total: {aggregate: sum, value: cost}
measure: {type: mean, value: total, min: 0, max: 5000000}
---
# A logistic regression on a category that has a rare level.
index: {select: first, where: record_type = 'inpatient'}
variables:
  sex: {aggregate: index, value: sex}
  age: {aggregate: index, value: age}
  readmitted: {aggregate: exists, where: record_type = 'inpatient', window: {anchor: end_date, from: 1, to: 90}}
measure:
  type: logistic_regression
  outcome: readmitted
  covariates: {sex: sex, age: {value: age, bins: [18, 65, 91]}}
---
# A logistic regression on a category whose last levels never occur in the cohort.
index: {select: first, where: "record_type IN ('inpatient', 'emergency', 'outpatient')"}
variables:
  type: {aggregate: index, value: record_type}
  returned: {aggregate: exists, window: {anchor: end_date, from: 1, to: 90}}
measure: {type: logistic_regression, outcome: returned, covariates: {type: type}}
---
# A linear regression on such a category.
index: {select: first, where: "record_type IN ('emergency', 'outpatient') AND sex IN ('female', 'male')"}
variables:
  type: {aggregate: index, value: record_type}
  sex: {aggregate: index, value: sex}
  cost: {aggregate: index, value: cost}
measure:
  type: linear_regression
  outcome: {value: cost, min: 0, max: 5000}
  covariates: {type: type, sex: sex}
---
# Time to death with administrative censoring, in monthly intervals.
index: {select: first, where: "record_type = 'inpatient' AND start_date < '2025-01-01'"}
variables:
  entry: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  death: {aggregate: min, value: start_date, where: record_type = 'death'}
group_by: {elderly: age >= 75}
measure:
  type: survival
  time: LEAST(COALESCE(death, '2025-12-31'), entry + 730) - entry
  event: death IS NOT NULL AND death <= entry + 730
  bins: [0, 30, 60, 90, 180, 365, 731]
---
# Incidence from a fixed calendar date, without an index record.
variables:
  onset: {aggregate: first, value: start_date, where: "has_code(principal_diagnosis, 'i50', 'J12-J18')"}
  death: {aggregate: first, value: end_date, where: record_type = 'death'}
cohort: (onset IS NULL OR onset >= '2025-01-01') AND NOT COALESCE(death < '2025-01-01', false)
measure:
  type: incidence
  time: LEAST(onset, death, DATE '2025-12-31') - '2025-01-01'
  event: onset IS NOT NULL
  max: 365.25
---
# Quantiles of a decimal value by date bins and a simple CASE.
index: {select: last, where: hba1c BETWEEN 4 AND 15.55}
variables:
  date: {aggregate: index, value: start_date}
  hba1c: {aggregate: index, value: hba1c}
  sex: {aggregate: index, value: "CASE sex WHEN 'female' THEN 'F' WHEN 'male' THEN 'M' END"}
group_by:
  period: {value: date, bins: [2023-01-01, 2025-01-01, 2026-01-01]}
  sex: sex
measure: {type: quantiles, value: hba1c, bins: [4, 5, 5.7, 6.5, 7.25, 9, 16], probabilities: [0.1, 0.5, 0.975]}
---
# Readmission for each discharge, at two sites, and whether the person came back elsewhere.
index: {select: all, limit: 10, where: record_type = 'inpatient'}
variables:
  site: {aggregate: index, value: site}
  next_site: {aggregate: first, value: site, where: record_type = 'inpatient', window: {anchor: end_date, from: 0, to: 30}, exclude_index: true}
  earlier: {aggregate: count, where: record_type = 'inpatient', window: {anchor: start_date, from: -365, to: -1}}
cohort: next_site IS NOT NULL
group_by: {frequent: earlier >= 2}
measure: {type: rate, event: next_site <> site}
sites: [hospital-02, hospital-01]
---
# A mean in many groups.
index: {select: first, where: cost IS NOT NULL}
variables:
  age: {aggregate: index, value: age}
  cost: {aggregate: index, value: cost}
  site: {aggregate: index, value: site}
  sex: {aggregate: index, value: sex}
  type: {aggregate: index, value: record_type}
  month: {aggregate: index, value: month(start_date)}
group_by:
  age: {value: age, bins: [0, 10, 20, 30, 40, 50, 60, 70, 80, 91]}
  month: {value: month, bins: [1, 7, 13]}
  site: site
  sex: sex
  type: type
measure: {type: mean, value: cost, min: 0, max: 100000}
---
# A risk score with decimal weights, and a change that can be negative.
variables:
  first_bmi: {aggregate: first, value: bmi}
  last_bmi: {aggregate: last, value: bmi}
  pressure: {aggregate: max, value: systolic_bp}
  age: {aggregate: min, value: age}
  treated: {aggregate: exists, where: "medications IS NOT NULL AND NOT has_code(procedures, '0')"}
cohort: 0.04826 * age + 0.0165 * pressure - 0.523 * CASE WHEN treated THEN 1 ELSE 0 END NOT BETWEEN -1 AND 3.5
group_by: {obese: "GREATEST(first_bmi, last_bmi) >= 30"}
measure: {type: mean, value: -(first_bmi - last_bmi), min: -5, max: 5}
---
# A logistic regression with ten Boolean covariates.
index: {select: first, where: record_type = 'inpatient'}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  long_stay: {aggregate: index, value: end_date - start_date > 4}
  winter: {aggregate: index, value: "month(start_date) IN (12, 1, 2)"}
  heart: {aggregate: exists, where: "has_code(diagnoses, 'I')"}
  lung: {aggregate: exists, where: "has_code(diagnoses, 'J')"}
  metabolic: {aggregate: exists, where: "has_code(diagnoses, 'E')"}
  kidney: {aggregate: exists, where: "has_code(diagnoses, 'N')"}
  cancer: {aggregate: exists, where: "has_code(diagnoses, 'C00-D48')"}
  emergency: {aggregate: exists, where: record_type = 'emergency'}
  returned: {aggregate: exists, window: {anchor: end_date, from: 1, to: 180}}
measure:
  type: logistic_regression
  outcome: returned
  covariates: {elderly: age >= 65, male: male, long_stay: long_stay, winter: winter, heart: heart,
    lung: lung, metabolic: metabolic, kidney: kidney, cancer: cancer, emergency: emergency}
---
# Several measures with nulls, in groups, after attrition, for several stays of each person.
index: {select: all, limit: 2, where: record_type = 'inpatient'}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  pressure: {aggregate: max, value: systolic_bp}
  stay: {aggregate: index, value: end_date - start_date}
  returned: {aggregate: exists, where: "has_code(diagnoses, 'I00.x-I99.x', 'E11*')", window: {anchor: end_date, from: 1, to: 90}}
cohort: stay >= 1
attrition: {adult: age >= 18, plausible: stay < 10000, short: stay <= 10}
group_by: {male: male}
measures:
  stays: {type: count}
  pressure: {type: mean, value: pressure, min: 80, max: 200}
  stay: {type: quantiles, value: stay, bins: [1, 2, 3, 4, 7, 11], probabilities: [0.25, 0.5]}
  score: {type: mean, value: 'LEAST(stay, 4)', min: 0, max: 4}
  model: {type: linear_regression, outcome: {value: pressure, min: 80, max: 200}, covariates: {old: age >= 65}}
  returned:
    type: rate
    event: returned
    standardize: {by: {age: {value: age, bins: [18, 65, 91]}, long: stay > 3}, weights: [4, 3, 2, 1]}
---
# Poisson and Cox models of death, one of them with a number as a term.
index: {select: first, where: record_type = 'inpatient'}
variables:
  entry: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  death: {aggregate: min, value: start_date, where: record_type = 'death'}
measures:
  poisson:
    type: poisson_regression
    time: COALESCE(death, '2025-12-31') - entry
    event: death IS NOT NULL
    max: 365.25
    covariates: {age: {value: age, bins: [0, 65, 80, 91]}, male: male}
  cox:
    type: cox_regression
    time: COALESCE(death, '2025-12-31') - entry
    event: death IS NOT NULL
    bins: [0, 30, 180, 730]
    covariates: {old: age >= 75, male: male}
  cox_with_number:
    type: cox_regression
    time: COALESCE(death, '2025-12-31') - entry
    event: death IS NOT NULL
    bins: [0, 365, 730]
    covariates: {age: {value: age, min: 40, max: 90}}
---
# A study of episodes, with a reference to the index record.
title: Heart failure readmission, 2025
episodes:
  stay: {where: record_type = 'inpatient', max_gap: 1}
index:
  select: first
  from: stay
  where: has_code(principal_diagnosis, 'I50')
variables:
  age: {aggregate: index, value: age}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14')", window: {anchor: start_date, from: -365, to: 0}}
  died: {aggregate: exists, where: record_type = 'death', window: {anchor: end_date, to: 0}}
  readmitted: {aggregate: exists, from: stay, window: {anchor: end_date, from: 1, to: 30}}
  elsewhere: {aggregate: exists, from: stay, where: site <> index.site, window: {anchor: end_date, from: 1, to: 30}}
attrition:
  elderly: age >= 65
  survived: NOT died
measures:
  age: {type: mean, value: age, min: 65, max: 90}
  diabetes: {type: rate, event: diabetes}
  readmission:
    type: rate
    event: readmitted
    standardize: {by: {age: {value: age, bins: [65, 75, 85, 91]}}, weights: [0.55, 0.33, 0.12]}
---
# Newton fits in groups, for several stays of each person, with nulls.
index: {select: all, limit: 2, where: record_type = 'inpatient'}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  cost: {aggregate: index, value: cost}
  stay: {aggregate: index, value: end_date - start_date}
  returned: {aggregate: exists, window: {anchor: end_date, from: 1, to: 90}}
group_by: {male: male}
measures:
  logistic:
    type: logistic_regression
    outcome: returned
    covariates: {cost: {value: cost, min: 0, max: 30000}, age: {value: age, bins: [0, 45, 65, 91]}}
  poisson:
    type: poisson_regression
    time: stay + 1
    event: returned
    max: 14
    covariates: {age: {value: age, min: 0, max: 90}, costly: cost > 8000}
---
# Newton steps on the secret table of 1,024 patterns, in groups and after attrition.
index: {select: first}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  admitted: {aggregate: exists, where: record_type = 'inpatient'}
  heart: {aggregate: exists, where: "has_code(diagnoses, 'I')"}
  lung: {aggregate: exists, where: "has_code(diagnoses, 'J')"}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E')"}
  cancer: {aggregate: exists, where: "has_code(diagnoses, 'C')"}
  kidney: {aggregate: exists, where: "has_code(diagnoses, 'N')"}
  injury: {aggregate: exists, where: "has_code(diagnoses, 'S')"}
  gut: {aggregate: exists, where: "has_code(diagnoses, 'K')"}
  mind: {aggregate: exists, where: "has_code(diagnoses, 'F')"}
attrition: {adult: age >= 18}
group_by: {male: male}
measure:
  type: logistic_regression
  outcome: admitted
  covariates:
    age: {value: age, bins: [18, 45, 65, 75, 91]}
    heart: heart
    lung: lung
    diabetes: diabetes
    cancer: cancer
    kidney: kidney
    injury: injury
    gut: gut
    mind: mind
---
# Two life tables, an incidence and a rate, whose counts are compared with each other.
index: {select: first, where: record_type = 'inpatient'}
variables:
  entry: {aggregate: index, value: end_date}
  male: {aggregate: index, value: sex = 'male'}
  death: {aggregate: min, value: start_date, where: record_type = 'death'}
  visit: {aggregate: min, value: start_date, window: {anchor: end_date, from: 1}}
group_by: {male: male}
measures:
  visit:
    type: survival
    time: COALESCE(visit, '2025-12-31') - entry
    event: visit IS NOT NULL
    bins: [0, 30, 60, 90, 120, 150, 180, 210, 240, 270, 300, 330, 360]
  death:
    type: survival
    time: COALESCE(death, '2025-12-31') - entry
    event: death IS NOT NULL
    bins: [0, 30, 60, 90, 120, 150, 180, 210, 240, 270, 300, 330, 360]
  mortality: {type: incidence, time: "COALESCE(death, '2025-12-31') - entry", event: death IS NOT NULL, max: 1000}
  died: {type: rate, event: death IS NOT NULL}
