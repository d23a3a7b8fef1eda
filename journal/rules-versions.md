# Changing the rules without changing the past

## Problem

Nodes and the verifier replay stored entries through the current code. Any change of a rule, or even of an error message, therefore changed settled epochs.

## Options

| Option (reasoned, not built) | Why not |
|---|---|
| A frozen copy of the old packages | Two engines, two sets of queries, and a conversion between them |
| Version comparisons where they are needed | Nothing lists what differs |
| **One engine and a table** | Chosen. Only assignment and the court's policies exist twice |

## New fields in old histories

Rules 1 accept unknown fields in most actions and record a rejection for them in others, with their size in the text. Any
account may already have used a number that the schema now assigns. Clearing the new fields after decoding fails in three ways: another
wire type no longer decodes, an explicit zero leaves no trace, and a new action after an old one replaces it. Rules 1 therefore
parse such a body again with their own list of field numbers. Rules 2 refuse every unknown field without a record, so the problem does not recur.

A rejected `ActivateRules` is not recorded either. Otherwise any account could make the upgraded nodes of a half-upgraded ledger write a record that the others ignore.

An activation waits for the end of the epoch, except before the launch: a network whose launch was set 300 days ahead needs rules 2 to correct it.

## Fixtures

`statetest.Workload` submits valid transactions, damages one in five through reflection, and adds absences and outages. Run on the
released code with 40 seeds, the best export covers 86.5% of the statements of `state` and `court`, two cover 87.0%, and the three that are kept 87.2%. Most of the rest
is queries and snapshot restoration, which a replay does not call. The test compares every record and the final state hash.

Each test of a fault runs its scenario under both versions and requires the fault under rules 1, so it cannot pass by missing it.
