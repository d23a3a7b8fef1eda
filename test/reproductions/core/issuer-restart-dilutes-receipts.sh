#!/bin/bash
# Expects that a restart of the only issuer leaves the pay of a dropper withheld in the following epochs.
# Relay 1 drops 30% of its batches, and 50 of 400 accounts are billed. The issuer restarts in epoch 1. CONTROL=1 leaves it running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 30

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1, drop_percent=30)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=50, withholding_limit=15000)
    network.start_subscribers("scores", count=350)
    sleep_until(launch_time + 0.6 * EPOCH_S)
    if not IS_CONTROL:
        network.daemons["sponsor1"].terminate()
        network.daemons["sponsor1"].wait()
        start_issuer(network, 0)
    sleep_until(launch_time + EPOCH_S)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 4 * EPOCH_S)
    rows = [network.get_earnings(1)[epoch] for epoch in (2, 3)]
    return rows[0]["withheld"] < 0.6 * rows[0]["pay"], "receipts withheld " + " and ".join(f"{row['withheld']} of {row['pay']} in epoch {row['epoch']}" for row in rows)

run_scenario(run)
PYTHON
