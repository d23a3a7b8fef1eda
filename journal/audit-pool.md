# One prepaid pool for the audit

It replaces [separate buckets](audit-budget.md) for the panels and for each sentinel. [The audit](../docs/audit.md#budget) has its rules.
