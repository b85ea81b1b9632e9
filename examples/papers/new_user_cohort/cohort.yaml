# The scripts append the score, and one of the other files.
code_lists:
  target_drugs: [C09AA]
  comparator_drugs: [C08CA]
  outcome: [I21]
  cataract: [H25]
  cellulitis: [L03]
  knee_arthrosis: [M17]
  gallstones: [K80]
  kidney_stones: [N20]
  forearm_fracture: [S52]
  earwax: [H61]
  ingrown_nail: [L60]
index: {select: first, where: "has_code(medications, target_drugs, comparator_drugs)"}
variables:
  entry_date: {aggregate: index, value: start_date}
  treatment_end: {aggregate: index, value: end_date}
  target: {aggregate: index, value: "has_code(medications, target_drugs)"}
  age: {aggregate: index, value: age}
  observation_end:
    aggregate: max
    value: end_date
    where: record_type = 'observation_period'
    window: {anchor: start_date, to: -365}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14')", window: {anchor: start_date, to: 0}}
  kidney: {aggregate: exists, where: "has_code(diagnoses, 'N18')", window: {anchor: start_date, to: 0}}
  outcome_date:
    aggregate: min
    value: start_date
    where: has_code(diagnoses, outcome)
    window: {anchor: start_date, from: 1}
