# Witnesses of a rollback, and the first start of a site

**Problem.** With all data directories on older copies, a project's spent epsilon fell from 14 to 13 and an acknowledged batch vanished, unnoticed. Two relatives had the same cause, that
an empty or old disk proves nothing: empty replicas passed for a new site on an old control, and a paid query of a backup resumed although a skipped replica could have a denial.

## Who can witness

| candidate | why or why not |
|---|---|
| every node, beside its `node.yaml` | A node refuses only for itself, so the others would go on spending. It also changes what `restore reset` reports of each worker |
| **control members** | Five files at three or more organizations, and any one halts all. The default location survives a restore of data directories; a configured one survives snapshots of machines |
| **administrators' profiles** | They are on other machines by default. They are only as recent as the last command, so monitoring with `network status` makes them useful |
| researchers' and sites' receipts | A researcher gains from a rollback, and would not report it. A forged receipt would halt the network, so each needs a signature, and three clients need state. Not built |
| the authority | It never talks to control |
| a confirmation after every total outage | Needs no witness, but each power cut and each local cluster would wait for a person |

A witness has control's time, and is ignored if a restore has begun since. Counting restores instead fails when the rollback undoes a restore.
It also names the authority: a profile that was left from a pilot network would otherwise halt the real one.
The halt is a field of the restore's register, and not an automatic `restore begin`: sites would report before their staff had restored them.
The witnessed index also makes workers outdated that followed the lost log less far. Otherwise nodes that all return to one time, and control to an earlier one, would prove complete budgets.

`control_halted` was first an error. Then `/health` was 503, and starting the members of a restore waited for ever.

The test that expected the debit to survive was replaced: a position cannot bring a debit back. The new one checks the halt by each kind of witness, and that the restore must exhaust the budgets.

## A new site

A site counted as new if control had no register of it, and a shuffler renewed its lease. Empty shufflers defeat that. Now the set-up creates a file that the first start consumes, as `initdb` does,
and the inference and its request to control are gone. No witness is needed for it.

## Epochs of a backup

The retention window was a range of numbers, so it restarted after the lost ones. It is now the retained epochs from its start. The backup's newest epoch expires one retention after its lost successor,
whose time the workers' journals have. A later time would admit and debit queries whose files the shufflers had deleted.
