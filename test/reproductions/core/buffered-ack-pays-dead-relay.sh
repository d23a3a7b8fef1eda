#!/bin/bash
# Expects that a relay is not paid for the part of a ledger outage in which its process did not exist.
# The publishers are paused from just before the relay's crash until just after its restart. Each then has a race between the relay's
# last Ack and a timer, so there are many. CONTROL=1 does not pause them.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, STREAM_COUNT = 24, 48
GRACE_MS = 6000

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    names = [f"scores{index}" for index in range(STREAM_COUNT)]
    for name in names:
        network.create_stream(name, relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)  # 1 for each millisecond.
        network.start_publisher(name, messages_per_s=20)
    publishers = [] if IS_CONTROL else [network.daemons[f"publisher-{name}"] for name in names]
    launch_time = network.launch_network()
    time.sleep(2)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(1)
    for publisher in publishers:
        publisher.send_signal(signal.SIGSTOP)
    time.sleep(1)
    network.kill_daemons("relay1")
    killed_at = time.time()
    time.sleep(24)
    downtime_ms = round(1000 * (time.time() - killed_at))
    network.start_daemons("relay1")
    time.sleep(1)
    for publisher in publishers:
        publisher.send_signal(signal.SIGCONT)
    time.sleep(3)
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 1)
    rows = network.run_owner_command(1, "earnings", "--by-stream")
    losses_ms = sorted(2000 * EPOCH_S - sum(row["amount"] for row in rows if row["stream_id"] == index + 1) for index in range(STREAM_COUNT))
    return losses_ms[0] < downtime_ms - GRACE_MS, f"relay 1 was down for {downtime_ms} ms, and the streams left it unpaid for {losses_ms} ms"

run_scenario(run)
PYTHON
