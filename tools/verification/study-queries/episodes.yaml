title: Heart failure readmission, 2025        # shown in the history; not part of the query's identity
episodes:                                     # a person's overlapping or adjacent records, at any sites
  stay: {where: record_type = 'inpatient', max_gap: 1}
index:
  select: first
  from: stay                                  # an episode: first start, last end, other columns of its first record
  where: has_code(principal_diagnosis, 'I50')
variables:
  age: {aggregate: index, value: age}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14')", window: {anchor: start_date, from: -365, to: 0}}
  died: {aggregate: exists, where: record_type = 'death', window: {anchor: end_date, to: 0}}
  readmitted: {aggregate: exists, from: stay, window: {anchor: end_date, from: 1, to: 30}}
  elsewhere: {aggregate: exists, from: stay, where: site <> index.site, window: {anchor: end_date, from: 1, to: 30}}
cohort: age >= 65 AND NOT died
measure: {type: rate, event: elsewhere}
epsilon: 1.0
