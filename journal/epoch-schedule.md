# Epochs on a schedule

This replaces the cover rules of [the mix delay](mix-delay.md).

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

## The rule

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

## Backfills: relink or spreading

I expected a relink under new tokens to hide a backfill almost fully. It does not: a cluster's record counts and
traits are a fingerprint. For the cancer registry's first load the precision was 37% at 400,000 persons and 32% at
1M, where 18% of its records are attributed almost certainly. Spreading gives 31% over 7 days, 11% over 30 and 2.6%
over a year, and nothing certain. The [threat model](../docs/threat-model.md#bulk-batches) has the table.

Spreading is the more private from about two weeks on. It was simulated and not built, because it needs one of:

- epochs with part of a batch, which bias every count of that site for months;
- rows that linkers have but no layout has, which change the links of published records.

In both, the site's later withdrawals wait behind the backfill. A site can spread a backfill itself.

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

## Left open

- Spreading without incomplete data, and the relink's leak at 18M persons.
- A site's backlog after an outage is acknowledged, and postpones the epoch. If another site is down then, no
  relink can end that; these are the waits of 8 days.
- If a relink's last mix fails the rule every time, a bulk batch waits. Each attempt costs a relink.
