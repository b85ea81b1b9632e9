# Epochs on a schedule

This replaces the cover rules of [the mix delay](mix-delay.md). Its postponement and deferral were replaced by
[acknowledging a batch once its mix covers it](acknowledge-when-covered.md).

## Problem

Under a real network's default, a batch waited for other sites' rows before it was acknowledged: 2.8 h at the
median in simulation, and without a bound in a quiet network. A site that failed during an epoch stopped all
ingest. And a mix had about 5 of 17 sites, so a linker could intersect the mixes of one `patient_id`.

## Acknowledging before publishing

An epoch must not need the site of an acknowledged batch, so shufflers store its ciphertexts.

| choice | options, and why |
|---|---|
| where the file list lives | A register would reach its 256 KiB with a batch every 10 s. Files are named by site, row, chained digest, key and salt instead, so control's batch log is the list. |
| a small network's blocks | They depend on batches that come later, and must be equal within a mix. Deciding at the acknowledgement fixes them too early; pulling again at the cut needs the site. Storing all three encodings costs under 200 MB. |
| interval 0 | Storing 42M ciphertexts twice would add 25 GB to a local load. Nothing is stored or acknowledged there. |
| who writes the acknowledgement | The thread that builds epochs. Transfers run beside it, but none is recorded during an epoch, so "the next epoch" needs no lock. |
| a finished relink | It was published at once, which would skip acknowledged batches. It now waits until none is left, or takes them. |

## The first rule

`MixSimulation` at 250,000 rows a day, seeds 1 to 3, with the shares and block sizes of 100,000 persons. Precision is
that of the top guesses, as a multiple of the registry's share.

| limit on a site's share | epochs | relinks | days postponed: mean, maximum | cancer | death | diabetes |
|---|---|---|---|---|---|---|
| none | 364-365 | 1 | 0, 1 | 3.8-4.8 | 2.6-3.3 | 2.4-3.0 |
| 2 times the usual | 281-312 | 10-14 | 0.3-0.6, 8 | 2.4-2.8 | 1.9-2.0 | 2.2-2.3 |
| **1.5** | 161-172 | 13-19 | 1.0-1.1, 9 | 1.9-2.2 | 1.5-1.7 | 1.8 |
| 1.35 | 107-116 | 28-33 | 1.4, 10 | 1.6-1.8 | 1.4-1.6 | 1.5-1.7 |
| 1.5, weekly epochs | 47-51 | 2-4 | 0.1-0.7, 7 | 1.4-1.6 | 1.2-1.3 | 1.3-1.4 |

No daily rule meets the target of 1.5 under this traffic. Without weekends and outages, one mix a day of all sites
still gives 2.0 to 2.2 for the cancer registry: volumes that vary by half add up over a patient's records. A limit
of 1.5 is the last step that does not relink every other week.

| tried | result |
|---|---|
| also postponing a mix in which a live site has under half its share | 120-131 mixes instead of 155-160, and the same 2.0 for the cancer registry. It would also let a silent site delay all others |
| the usual share as the larger of the recent and the total share | A backfill of half a registry's rows raised its limit by half for good. Half of the total share is now the floor |
| the total share alone | Not run: a site with a short history and a normal daily volume would be singled out for ever |
| an attack with each site's own block sizes and no prior for them | It ranked the hospitals' long blocks first, and scored 0 on the death registry. All sites now get the target's sizes |
| whole blocks of three years within the simulated year | 2.9-3.4 for the cancer registry at a limit of 1.5. A year has a third of a block's records, so this is nearer to what three years of mixes give |

Batches of a few hundred rows never have the usual composition. Without the exemption for 2,000 records, a small
network would relink at almost every epoch, and each new salt changes a few links.

## Meeting 1.5

The attack exploits three things, and each alone exceeds the target. These two tables are from a NumPy copy of the
simulation and the attack: means of seeds 1 to 20, for the cancer, death and diabetes registries.

| one mix a day, no rule | precision |
|---|---|
| only volumes that vary by half | 1.90, 1.66, 1.90 |
| only weekends | 1.66, 1.15, 1.77 |
| only outages and their backlogs | 2.39, 2.30, 2.16 |
| all three | 3.35, 2.74, 3.14 |

An epoch has all acknowledged rows, and linkers see which rows an epoch adds. So a shuffler can choose only when to
cut. I expected an adaptive rule to need far less waiting than a weekly interval. None does.

| limit; intervals until a relink | precision | years over 1.5 | epochs; relinks | mean wait beyond the first midnight, days |
|---|---|---|---|---|
| 1.5; 3, the first rule | 1.88, 1.64, 1.96 | 20 | 166; 16 | 1.1 |
| the same, and no live site under half its share | 1.82, 1.64, 1.86 | 20 | 139; 17 | 1.2 |
| the first rule every 3 days | 1.67, 1.50, 1.70 | 20 | 85; 7 | 2.4 |
| the first rule weekly | 1.40, 1.36, 1.41 | 5 | 48; 3 | 3.6 |
| 1.2 for registries, 1.5 for hospitals; 6 | 1.46, 1.33, 1.49 | 10 | 90; 14 | 2.4 |
| 1.2, and 1.5 after six postponements; 6 | 1.46, 1.36, 1.47 | 10 | 56; 8 | 2.9 |
| 1.3; 10 | 1.44, 1.34, 1.50 | 10 | 69; 8 | 3.1 |
| 1.25; 10 | 1.36, 1.30, 1.43 | 3 | 55; 9 | 3.6 |
| 1.2; 3 | 1.46, 1.45, 1.44 | 10 | 76; 58 | 2.3 |
| **1.2; 10** | 1.32, 1.25, 1.35 | 1 | 44; 11 | 4.2 |

The default interval is a day and the target is for the default, so the limit became 1.2. That makes records, and
withdrawals, wait four times as long. A weekly interval keeps 1.5: at 1.2 it had 22 epochs instead of 46 on seed 3,
for 1.24 instead of 1.32. `MixSimulation` itself, on seeds 21 to 40, which were not used for tuning:

| rule | batches during relinks | precision: mean (worst) | years over 1.5 | epochs; relinks | days postponed: mean, maximum | backfill's days: mean |
|---|---|---|---|---|---|---|
| first | no | 1.84 (2.22), 1.64 (2.03), 1.92 (2.16) | 20 | 168; 17 | 1.1, 12 | 2.5 |
| first | yes | 1.85 (2.20), 1.60 (2.00), 1.87 (2.07) | 20 | 146; 37 | 2.0, 50 | 6.0 |
| current | no | 1.32 (1.46), 1.26 (1.56), 1.27 (1.37) | 1 | 41; 13 | 4.6, 23 | 2.5 |
| current | yes | 1.35 (1.67), 1.29 (1.49), 1.34 (1.47) | 3 | 37; 29 | 5.6, 41 | 3.5 |

| detail | finding |
|---|---|
| a relink's last mix | The simulation had assumed that no batch arrives during a relink. If one does, the last mix has one day's rows. At a limit of 1.25 the backfill never got in, in five years of seven. It keeps 1.5; 2 for all relinks put 11 years of 20 over the target instead of 2. Only a bulk batch's relink gets 2, which by itself cut its mean wait from 5.3 to 2.3 days |
| a third of a relink's new rows are recognized | This assumption hardly matters. If all are, the means are 1.32, 1.29 and 1.33, with three years over 1.5 |
| the usual share over 4 epochs instead of 16 | No gain in precision: 1.30, 1.23, 1.32 against 1.32, 1.23, 1.32. It keeps the window at about five weeks |
| refits | A refit did not start during a postponement, and its result was dropped at one. With most cuts postponed it would hardly ever end, so now only a due relink preempts it |
| the attack's sample | At 250,000 records a ratio had a standard error of over 0.1, and one came out at 0.97. It is now always 2M, as it was for 1M persons |

## Backfills: relink or spreading

I expected a relink under new tokens to hide a backfill almost fully. It does not: a cluster's record counts and
traits are a fingerprint. For the cancer registry's first load the precision was 37% at 400,000 persons and 32% at
1M, where 18% of its records are attributed almost certainly. Spreading gives 31% over 7 days, 11% over 30 and 2.6%
over a year, and nothing certain. The [threat model](../../docs/design/threat-model.md#late-first-loads) has the table.

Spreading is the more private from about two weeks on. At first it was only simulated, because it needs one of:

- epochs with part of a batch, which bias every count of that site for months;
- rows that linkers have but no layout has, which change the links of published records.

In both, the site's later withdrawals wait behind the backfill. A site can spread a backfill itself.

Nothing simple repairs the relink. With a NumPy copy of the attack, at 1M persons on seed 1:

| a late first load's relink | precision | percent almost certain |
|---|---|---|
| as built | 17.8, 15.2, 9.6 | 16, 11, 21 |
| with one day of the other sites' new rows | 15.4, 12.9, 8.7 | 15, 11, 19 |
| with 7 days of them | 8.4, 6.9, 5.5 | 11, 8, 14 |
| with 30 days of them | 2.3, 1.7, 2.1 | 5, 4, 6 |
| if encodings had no traits, and only the sizes of blocks showed | 3.8, 3.4, 3.1 | 1, 0, 2 |

The other sites would wait for those days. The attack does not expect their rows either, so those figures are too low.

Relinks used to replay the earlier mixes. A cluster's list of mix indexes would then be a far better fingerprint, so
all relinks now shuffle uniformly, through bucket files. That also removed the code that recovered mix boundaries.

## Upgrading from 0.1.0

Two clusters of 20,000 persons at three sites were written by release 0.1.0, stopped, and started with a daily interval.
Both ended with exactly the 50,394 live records of their files.

| stored state | after the upgrade |
|---|---|
| seven batches waiting for cover, and no epoch; before encoding 5 | all seven published 10 s after the start |
| a recorded plan whose mixes were sent, and a later batch | Nothing was acknowledged until `site rotate-key`, because of encoding 5. The plan's rows were published 20 s after it, and the later batch acknowledged. A stored result kept its bytes, for free |

An earlier run of the acknowledgement benchmark, at a load of over 100, had a p99 of 2.9 s, and up to 9.3 s for 90,000 rows.

## One rule, and deferred batches

The relink was a leak under default settings: 10 to 17 times guessing. No relink can hide new rows from a linker that
has seen the old ones. It must compute the same clusters again, and their shapes identify them. Only a linker operator
without the earlier view could take one. So the relinks for bulk batches and for postponed mixes are gone, with the four
limits by mix type, the exemption of small volumes and the rule for first epochs. A limit on a site's share now both
postpones acknowledged rows and meters deferred ones.

| seed 3, 1M persons | relinks (a95225a9) | deferred batches |
|---|---|---|
| a late first load: precision | 17.1, 15.3, 9.6 | 1.31, 1.30, 1.31 |
| its time | 2 days, with all sites up | about 1,100 days |
| a year at 250,000 rows a day | 1.24, 1.24, 1.20, without the backfill's rows | 1.17, 1.30, 1.30, with them |
| its epochs; mean and maximum wait in days | 41 with 12 relinks; 4.7, 16 | 47; 3.8, 13 |
| a year at 2,500 rows a day | 3.38, 3.04, 3.18 | 1.22, 1.32, 1.23 |
| its epochs and waits | 353; 0.3, 13 | 38; 5.3, 18 |

Both objections to spreading had an answer:

| problem | choice, and what was rejected |
|---|---|
| an epoch with part of a batch | Its watermark stays at a batch's end and lists the rows that it lacks, so aggregators and standby shares are unchanged. Results name the site. Rows at the linkers but in no layout would need all clusters again at the last part, or linkers would see which rows it publishes |
| later batches wait behind it | They overtake it. The site then sends each outdated row as a withdrawal of no record. A shuffler cannot tell, because a withdrawal of an unmixed record leaves no serial; it would have to keep and scan years of ciphertexts |
| its own withdrawals | They are stored first, and each deferred batch gets an equal part of a mix |
| nothing ends a postponement | The usual share includes the waiting rows, weighted by their intervals. So a lasting composition is accepted after 28 |
| sites load one after the other | The first epoch waits 7 intervals for a further site. Otherwise the third site would be late |

The constants, from `MixSimulation` at 250,000 rows a day, means of 8 to 20 seeds:

| limit; least limit as a fraction of the share of all records | precision | years over 1.5 | mean wait | backfill's days |
|---|---|---|---|---|
| 1.2; 1.2 (NumPy copy) | 1.58, 1.35, 1.44 | 12 of 12 | 2.5 | |
| 1.2; 1, a window of 14 (NumPy copy) | 1.45, 1.37, 1.50 | 5 of 12 | 2.0 | |
| 1.2; 1 | 1.36, 1.33, 1.39 | 2 of 10 | 2.8 | 623 |
| 1.2; 1, a window of 56 | 1.36, 1.29, 1.34 | 1 of 10 | 3.4 | 615 |
| 1.2; 0.9 | 1.35, 1.35, 1.38 | 0 of 10 | 2.9 | 837 |
| 1.18; 0.89, seeds 21 to 40 | 1.31, 1.30, 1.37 | 2 of 20 | 3.1 | 885 |
| **1.15; 0.86**, seeds 41 to 60, not used for tuning | 1.29, 1.27, 1.31 | 0 of 20 | 3.7 | 1,093 |

| wrong guess | finding |
|---|---|
| A backfill can have 1.2 times its site's final share | The step in that share identifies patients with several records: the first row |
| Deferred rows can count towards the usual share up to the limit for acknowledgements | That limit is far too high until the second epoch. A late site got 2.1 times its share at first, and a precision of 1.9 to 3.2. They now count up to 1.3 times the site's mixed rows |
| Every mix can update the usual shares | In the cluster test, 50 rows that a site published alone by consent postponed the next epoch by 12 intervals. A lone mix is now ignored |
| One rule makes the code smaller | The package `epoch` stayed at about 2,300 lines; release 0.1.0 had 1,639. The planning of parts took what the relinks freed |

## Left open

- A late first load takes years, where 327 days would meet 1.5 under constant volumes. There is no choice between that and one mix.
- A late site stays at 2.4 to 2.7 for a linker that also uses the earlier mixes.
- A backfill in files of up to 2,000 rows cannot be told from usual batches, which must be acknowledged.
- Freshness. Only trimming acknowledged rows could give daily epochs, and the next epoch must have them all.
- A key rotation is not published during a postponement.
