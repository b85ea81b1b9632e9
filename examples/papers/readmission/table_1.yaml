attrition: {discharged_alive: NOT died, no_recent_stay: NOT recent_stay}
measures:
  male: {type: rate, event: male}
  diabetes: {type: rate, event: diabetes}
  kidney: {type: rate, event: kidney}
  lung: {type: rate, event: lung}
  readmitted: {type: rate, event: readmitted}
budget_share: 0.1
