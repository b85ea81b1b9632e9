group_by: {target: target}
measures:
  age_before: {type: mean, value: age, min: 40, max: 90}
  diabetes_before: {type: rate, event: diabetes}
  kidney_before: {type: rate, event: kidney}
  age_after: {type: mean, value: age, min: 40, max: 90, weight: {inverse_probability: score, treatment: target, max: 5}}
  diabetes_after: {type: rate, event: diabetes, weight: {inverse_probability: score, treatment: target, max: 5}}
  kidney_after: {type: rate, event: kidney, weight: {inverse_probability: score, treatment: target, max: 5}}
budget_share: 0.1
