#!/bin/bash
# Expects that a relay which omits 0.5% of every subscriber's batches, half of its allowance, keeps its pay. Every account is billed.
# In the previous epoch the sponsor retires the second of its two issuers. CONTROL=1 kills that issuer but leaves it registered.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=2, drop_percent=0.5)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    sleep_until(launch_time + 0.4 * EPOCH_S)
    if not IS_CONTROL:
        register_issuers(network, 1)
    network.kill_daemons("sponsor2")
    sleep_until(launch_time + 1.05 * EPOCH_S)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    subscriber_count = sum(position["subscriber_count"] or 0 for position in network.query_json("stream", "show", "scores", "--sponsor-key", "sponsor.key")["positions"])
    sleep_until(launch_time + (4.1 if IS_CONTROL else 3.1) * EPOCH_S)  # The claims for a dead issuer wait one epoch more.
    row = network.get_earnings(1)[2]
    return row["withheld"] > row["pay"] / 100, f"the ledger counted {subscriber_count} of 100 subscribers, and receipts withheld {row['withheld']} of {row['pay']}"

run_scenario(run)
PYTHON
