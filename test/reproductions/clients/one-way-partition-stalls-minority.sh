#!/usr/bin/env bash
# Expects that streams keep flowing on the minority side of a one-way partition of the simulator, which goes on delivering the
# ledger's watch to that side. CONTROL=1 cuts both directions.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from simulator import *

SCENARIO = """
name = "one-way-partition"
seed = 19
[run]
duration_s = 110
epoch_s = 40
ledger_replicas = 3
[network]
site_shares = [0.6, 0.4]
ledger_sites = [0, 0, 1]
site_rtt_ms = 20
[relays]
count = 30
[subscribers]
count = 300
[[stream_tier]]
name = "quotes"
count = 20
messages_per_s = 2.0
subscribers_per_stream = 15
relays_min = 7
relays_max = 10
size_median_bytes = 150
size_p99_bytes = 1000
[[event]]
kind = "partition"
at_s = 15
duration_s = 75
minority_sites = [1]
one_way = %s
""" % json.dumps(not IS_CONTROL)

def check_promise() -> tuple[bool, str]:
    delay_s = run_simulator(SCENARIO)["delivery_p99_ms"] / 1000
    return delay_s > 10, "the delivery p99 was %.1f s in a partition of 75 s" % delay_s

run_scenario(check_promise)
PYTHON
