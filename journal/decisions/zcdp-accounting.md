# Projects that account in zCDP

**Problem.** Epsilons added up, so 200 queries from a grant of 10 each had a threshold of 412, and no study of many tables fitted its budget.
With [Gaussian noise](gaussian-noise.md), rhos add up instead, and the same 200 queries have a threshold of 64. At 2,000 queries a day for a year, from
one grant of epsilon 100 and delta 1e-3, the smallest likely cell is 714. These figures are from compiled plans.

## The ledger

A restore merges journaled copies of a project by taking maxima, and replays lost debits by addition. So every amount must only grow.

| option | problem |
|---|---|
| replace a project's epsilon by rho | the total shrinks, and an older copy would bring the epsilon back |
| derive rho from the unspent epsilon at each admission | an exhaustion spends the epsilon, so after a raise the earlier queries would count twice |
| the command computes rho | it races with debits, and control could not check the cap |
| **rho is a third amount; a conversion spends epsilon and grants rho** | documents must translate the spent epsilon back, and control's log replays the conversion, so its digits are a stored format |

Two cases of a restore needed a rule. A debit of rho can be recovered without its project's copy: a project with any rho then admits no cost in epsilon, and can be
converted again. And a conversion can meet debits that it did not know of, in either order: if spent epsilon exceeds the total, the remaining rho is forfeited.

The first version accepted any delta below 1. Under a cap of epsilon 10, a delta of 0.99 then gave a rho of 7.75, five times the default's. So a project
in zCDP has a delta of at most 1e-3, the largest that a raise reaches by itself.

## A query's delta

`epsilon: E` costs the rho at which the query alone has E and the network's delta. Half of that delta converts rho, and the thresholds spend the other half. Debiting all of
it would halve the number of queries, since the project has kept only half of its own delta for thresholds. So the ledger debits the half, and 1,000 queries fit as before.

Results and histories show the guarantee of the query alone, not the debited epsilon of 0, which would end up in a paper.

## Prices

Workers and sites compile a query again, and do not know its project. They take a share's price from the admitted cost, which each worker confirms in the ledger. The
network's limit on one query applies to that price too, so a gateway cannot pass it. The gateway already read the project to authenticate, so pricing adds no call.

## What it does not give

A study may have 256 measures, but the flags of differences still compare at most 32,768 pairs of counts in all groups: 256 rates without groups, or 181 in two. 255 rates
have 33,151 totals and 104,000 estimated gates for each record.
