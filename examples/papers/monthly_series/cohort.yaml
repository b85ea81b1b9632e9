# The scripts append the cohort, the groups, a measure and its cost.
periods: {every: month, from: 2023-01-01, count: 36}
variables:
  age: {aggregate: last, value: age_on(period.start_date)}
  sex: {aggregate: last, value: sex}
  observed:
    aggregate: exists
    where: record_type = 'observation_period' AND period.start_date BETWEEN start_date AND end_date
  observed_for_a_year:
    aggregate: exists
    where: record_type = 'observation_period' AND period.start_date BETWEEN start_date + 365 AND end_date
  prescribed: {aggregate: exists, where: "has_code(medications, 'N02A')", window: period}
  prescribed_before:
    aggregate: exists
    where: has_code(medications, 'N02A')
    window: {anchor: period.start_date, from: -365, to: -1}
