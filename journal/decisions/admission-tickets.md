# How a site knows that a query was admitted

## Problem

A site checked only its policy for the project that a request named. Two operators could ask for any
column in the name of a project that does not exist, and the site kept no record.

## Options

The costs of the first three are estimates; they were not built.

| option | cost for each query | verdict |
|---|---|---|
| each site reads the query from control | a linearizable read for each share request, 51 with 17 sites, on the critical path; and a compilation at each site | kept for queries without a ticket |
| control streams open queries to all replicas | two messages to each of 34 to 200 replicas, and a race with the workers' request | grows with the network |
| control signs the admission | an elliptic-curve verification at each replica, in JVMs that run it too rarely to compile it | too close to a millisecond |
| **one HMAC for each site** | one HMAC and one SHA-256 for each column | chosen |

A ticket that named only the query would have opened every column to whoever holds any ticket, so it lists
column digests. They are not stored in the ledger: they would add up to a kilobyte to each entry, and
be wrong after a compiler change. The ticket is a cache of the read, so a site without a key in control
yet, an adopted query and an expired ticket all take one fallback.

Requests alone make a misleading audit log, since workers answer most queries from cached or standby
shares. Sites may therefore read the ledger entries that include them.
