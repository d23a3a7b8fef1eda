#!/bin/bash
# Expects that receipts burn the pay of a relay that omits 30% of the batches of 100 billed accounts. Early in epoch 3,
# 120 accounts with 50 times their limit subscribe to another stream, which has one message a second. CONTROL=1 omits those.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime

from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1, drop_percent=30)
    network.create_stream("auction", relay_count=5, pay_per_epoch=5)
    network.start_publisher("auction", messages_per_s=1)
    network.launch_network()
    launch_time = datetime.fromisoformat(network.query_json("status")["launch_time"]).timestamp()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    sleep_until(launch_time + EPOCH_S / 2)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 2.08 * EPOCH_S)
    if not IS_CONTROL:
        network.start_subscribers("auction", count=120, withholding_limit=250000, subject_prefix="bidder")
    sleep_until(launch_time + 4.95 * EPOCH_S)
    withheld = {epoch: network.get_earnings(1)[epoch]["withheld"] for epoch in (2, 3, 4)}
    return withheld[3] < 500 * EPOCH_S, f"of {1000 * EPOCH_S} an epoch, receipts withheld {withheld}"

run_scenario(run)
PYTHON
