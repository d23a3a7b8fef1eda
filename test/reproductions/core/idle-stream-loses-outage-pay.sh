#!/bin/bash
# Expects that a relay is paid for a ledger outage that it served on idle streams, also if its maintenance begins at the outage's end.
# The publishers are connected and send only heartbeats. CONTROL=1 makes them send 5 messages a second.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 160
OUTAGE_S = 20
RELAY_COUNT = 5
# A publisher sends a heartbeat every EPOCH_S / 20, so these publishers start at different phases of that interval.
STREAM_NAMES = ["first", "second", "third", "fourth"]
TOLERANCE_MS = 2500

def run(network: Network) -> tuple[bool, str]:
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    for name in STREAM_NAMES:  # Each position earns 1 for each millisecond.
        network.create_stream(name, RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    for name in STREAM_NAMES:
        network.start_publisher(name, messages_per_s=5 if IS_CONTROL else 0.001)
        time.sleep(EPOCH_S / 20 / len(STREAM_NAMES))
    launch_time_s = network.launch_network()
    time.sleep(3)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(OUTAGE_S)
    network.start_daemons(*LEDGER_NODES)
    network.run_owner_command(1, "maintenance", "start")
    served_ms = round((time.time() - launch_time_s) * 1000)
    sleep_until(launch_time_s + EPOCH_S + 3)
    rows = network.run_owner_command(1, "earnings", "--by-stream")
    paid_ms = sorted(row["amount"] for row in rows)
    if len(paid_ms) != len(STREAM_NAMES):
        raise SetupError(f"relay earnings returned {rows}")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    return served_ms - paid_ms[0] > TOLERANCE_MS, f"relay 1 served each stream for {served_ms} ms, and was paid for {paid_ms} ms"

run_scenario(run)
PYTHON
