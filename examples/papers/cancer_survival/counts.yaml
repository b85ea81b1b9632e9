group_by: {stage: stage, elderly: elderly}
measure: {type: count}
budget_share: 0.01
