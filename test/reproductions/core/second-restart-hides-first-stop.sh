#!/bin/bash
# Expects that a stop longer than the grace is unpaid. Three relays stop 4.5 s before a ledger outage, return during it after 9 s,
# and restart again before it ends. CONTROL=1 omits the second restart.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 30
RELAY_IDS = [1, 2, 3]

def run(network: Network) -> tuple[bool, str]:
    relays = [f"relay{relay_id}" for relay_id in RELAY_IDS]
    network.start_network(epoch_s=EPOCH_S, relay_count=7, has_sentinel=False)
    network.create_stream("scores", relay_count=7, pay_per_epoch=7 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=5)
    launch_time = network.launch_network()
    sleep_until(launch_time + 3)
    network.kill_daemons(*relays)
    sleep_until(launch_time + 7.5)
    network.kill_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 12)
    network.start_daemons(*relays)
    if not IS_CONTROL:
        sleep_until(launch_time + 15)
        network.kill_daemons(*relays)
        network.start_daemons(*relays)
    sleep_until(launch_time + 19)
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + EPOCH_S + 1)
    payments = [network.get_earnings(relay_id)[1] for relay_id in RELAY_IDS]
    unpaid_ms = [payment["unpaid_ms"] for payment in payments]
    return 0 in unpaid_ms, f"after a stop of 9000 ms, unpaid_ms is {unpaid_ms} and pay is {[payment['pay'] for payment in payments]}"

run_scenario(run)
PYTHON
