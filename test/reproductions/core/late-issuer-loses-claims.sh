#!/bin/bash
# Expects that the receipts which an issuer has acknowledged count if it runs again within two epochs.
# Relay 1 drops 20% of its batches in epoch 2. The home issuer, one of three, is down from 0.45 to 0.9 of epoch 3.
# CONTROL=1 restarts it at once.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=3, drop_percent=20)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    sleep_until(launch_time + EPOCH_S)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 2.45 * EPOCH_S)
    network.kill_daemons("sponsor2")
    if not IS_CONTROL:
        sleep_until(launch_time + 2.9 * EPOCH_S)
    start_issuer(network, 1)
    sleep_until(launch_time + 4.1 * EPOCH_S)
    row = network.get_earnings(1)[2]
    return row["withheld"] < 0.7 * row["pay"], f"receipts withheld {row['withheld']} of the dropper's pay of {row['pay']} for epoch 2"

run_scenario(run)
PYTHON
