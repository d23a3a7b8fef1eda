#!/bin/bash
# Expects that a relay is not paid for the part of a ledger outage in which its process did not exist.
# The publisher is paused from just after the relay's crash until just after its restart. CONTROL=1 does not pause it.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 24
GRACE_MS = 6000

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    publisher = network.daemons["publisher-scores"]
    launch_time = network.launch_network()
    time.sleep(2)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(1)
    network.kill_daemons("relay1")
    killed_at = time.time()
    time.sleep(1)
    if not IS_CONTROL:
        publisher.send_signal(signal.SIGSTOP)
    time.sleep(24)
    downtime_ms = round(1000 * (time.time() - killed_at))
    network.start_daemons("relay1")
    time.sleep(1)
    publisher.send_signal(signal.SIGCONT)
    time.sleep(3)
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 1)
    losses_ms = {relay_id: 2000 * EPOCH_S - sum(row["pay"] for row in network.get_earnings(relay_id).values()) for relay_id in range(1, 6)}
    return losses_ms[1] < downtime_ms - GRACE_MS, f"relay 1 was down for {downtime_ms} ms, and the relays were unpaid for {losses_ms} ms"

run_scenario(run)
PYTHON
