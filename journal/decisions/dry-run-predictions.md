# Predicting a release in the dry run

**Problem.** A dry run showed one threshold. A model with 1,100 events, far above its `smallest_likely_cell` of 176, spent an epsilon of 2 on 14 null coefficients, because each level has a threshold of its own.

| option | why not |
|---|---|
| formulas for each measure | They would repeat every rule of every estimator, and drift from them. |
| the query on generated records | No generator can give an arbitrary cohort's conditions a stated number of persons and events. |
| the plan's tallies on assumed units | The compiler rewrites a measure's expressions, so its event is not always a node that can be set. |
| **assumed statistics, with the plan's own noise, thresholds and estimator** | Only each section's layout is repeated, in `AssumedStatistics`. A Newton fit runs on 256 or more weighted patterns. |

`ReleasePredictionsTest` compares them with whole plans on 4,000 generated records that meet the assumptions, at an epsilon where the chance is near a half and at twice that.
In 15 designs, the chances differed by at most 0.10, which is 3 standard errors of the two simulations, and the median widths by under 4%.

A first comparison of quantiles gave 0.31 for 0.57. The records' bins were uneven by sampling, and at the threshold that decides. So a chance near a half is only as good as the assumed counts; plan for one of 0.95.

The runs of a query share a fixed amount of work, so that a free request takes about a second. A study of many large models therefore gets few runs, which `simulated_runs` shows.
