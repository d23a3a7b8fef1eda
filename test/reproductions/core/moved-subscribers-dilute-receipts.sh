#!/bin/bash
# Expects that billed accounts' receipts burn the pay of a relay that serves only auditors, also while subscribers move to a new issuer.
# Relay 1 drops a fifth of its batches, and a second issuer is registered in epoch 1. CONTROL=1 adds no issuer.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1, drop_percent=20)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=100000)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + EPOCH_S / 2)
    if not IS_CONTROL:
        register_issuers(network, 2)
        start_issuer(network, 1)
    sleep_until(launch_time + 3 * EPOCH_S)
    print(network.run_command("stream", "show", "scores", "--sponsor-key", "sponsor.key"))
    sleep_until(launch_time + 4.1 * EPOCH_S)
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    row = network.get_earnings(1)[3]
    withheld, pay = row["withheld"], row["pay"]
    return withheld < 0.8 * pay, f"receipts withheld {withheld} of the dropper's pay of {pay} for epoch 3"

run_scenario(run)
PYTHON
