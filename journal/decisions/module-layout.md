# The module layout

## Problem

Nineteen modules stood side by side, so the tree did not show which were roles. `protocol` had seven jobs, and
depended on `query` for the data dictionary. Linkers, shufflers and control could therefore compile against the
query compiler, and only an ArchUnit rule kept the linker from doing so.

## Choices

| question | chosen | rejected |
|---|---|---|
| what `schema` holds | the dictionary and the code notation, which validating a network description needs | also `ColumnEncoding`: it builds expressions, and would have brought most of `query` along |
| where an admitted query is compiled | `admission`, above `control-client` and `query` | in the control client, which shufflers and control use too |
| the transport cipher | `mix` | in `sharing`, which would give linkers the share formats |
| Java packages | kept; only `protocol.site` was split | one root package for each module, which changes most imports for no new boundary |
| the type of keys | Tink's `SecretBytes`, already a dependency | a class of our own |

## What failed

The protobuf plugin keeps the classes of renamed messages, and they no longer compile. `scripts/build` deletes them;
plain Maven needs `clean`.

Renaming `Release.Gate` and `FitPass.Block` would have changed every plan's digest, which hashes the names of records,
and so ended each open paid query with `plan_changed`. Plans now have an [explicit encoding](plan-encoding.md).

## Checked from the command line

- With the server archive, eight organizations set up 16 nodes with two commands each, and the authority with two.
- A local cluster of release 0.1.0 was stopped and started with 0.2.0. A stored result came back with the same bytes
  and no debit, and ingest resumed after `site rotate-key`.

## Left open

- The boundaries are those of Maven. One server distribution runs every role, so a linker's JVM still has the other
  roles' jars on its class path.
- Long-lived keys are `SecretBytes` up to the call that hashes with them. The seeds of one query or chunk stay byte
  arrays inside `mpc` and `sharing`.
- `EpochNumber` and `QueryId` are the types of the control client, and so of the gateway's and the workers' interfaces.
  Control's state machine, the query language and the HTTP clients work on messages and JSON, which hold plain values.

## The query library in four modules

One module of 17,800 lines held the language, the plan, the disclosure control and the estimators, so nothing kept a circuit or a site from
depending on an estimator. It is now the chain `plan`, `disclosure`, `language`, `estimation`, in which each depends on the one before. `circuit`
depends on `plan` alone, and a site no longer has the estimators on its class path.

- The Java packages keep their root `org.ruvale.query`, so `JvmOptions`' pattern for them still holds. `privacy` became `disclosure`; `FitPass` and `QueryLimits` moved to `plan`.
- Aggregators depend on `estimation`, because they take a fit's steps. `ArchitectureTest` limits them to its package `fit`.
- Tests that compile a query and simulate it are in `estimation`, the last module of the chain. A test jar would let them move down, but `scripts/build` compiles no tests.
