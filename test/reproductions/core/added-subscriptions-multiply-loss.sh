#!/bin/bash
# Expects that a relay within its allowed 1% keeps its pay where every account is billed. Relay 1 omits 0.8% of everyone's batches.
# All 35 accounts have equal limits. Early in epoch 2, 15 of them go from 2 subscriptions to 6, and then to 18.
# CONTROL=1 opens those subscriptions before that epoch.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime

from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    def add_subscriptions(count_per_account: int) -> None:
        for _ in range(count_per_account):
            network.start_subscribers("scores", count=15, withholding_limit=100000, subject_prefix="gateway")

    start_issuer_network(network, EPOCH_S, issuer_count=1)
    network.kill_daemons("relay1")
    network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 0.8, binary=network.tool)
    network.create_stream("news", relay_count=5, pay_per_epoch=5)
    network.start_publisher("news", messages_per_s=1)
    network.start_subscribers("news", count=20, withholding_limit=100000)
    add_subscriptions(18 if IS_CONTROL else 2)
    network.launch_network()
    launch_time = datetime.fromisoformat(network.query_json("status")["launch_time"]).timestamp()
    sleep_until(launch_time + EPOCH_S / 2)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    for start_epochs, count_per_account in [] if IS_CONTROL else [(1.06, 4), (1.18, 12)]:
        sleep_until(launch_time + start_epochs * EPOCH_S)
        add_subscriptions(count_per_account)
    sleep_until(launch_time + 3.95 * EPOCH_S)
    earnings = network.get_earnings(1)
    withheld = {epoch: earnings[epoch]["withheld"] for epoch in (2, 3)}
    return withheld[2] > 0, f"of {earnings[2]['pay']} an epoch, receipts withheld {withheld}"

run_scenario(run)
PYTHON
