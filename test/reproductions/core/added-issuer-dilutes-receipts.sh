#!/bin/bash
# Expects that billed accounts' receipts burn the pay of a relay that serves only auditors, also after the sponsor adds an issuer.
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
    sleep_until(launch_time + 2 * EPOCH_S)
    print(network.run_command("stream", "show", "scores", "--sponsor-key", "sponsor.key"))
    sleep_until(launch_time + 4.1 * EPOCH_S)
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    rows = [network.get_earnings(1)[epoch] for epoch in (2, 3)]
    withheld, pay = (sum(row[field] for row in rows) for field in ("withheld", "pay"))
    return withheld < 0.65 * pay, f"receipts withheld {withheld} of the dropper's pay of {pay} for epochs 2 and 3"

run_scenario(run)
PYTHON
