#!/bin/bash
# Expects that a relay's unpaid time is at most its downtime. Three absent relays return at the start of a ledger restart
# that is shorter than the grace, serve, and restart at once before its end. CONTROL=1 leaves that second restart out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

import socket

EPOCH_S = 30
RELAY_NAMES = ["relay1", "relay2", "relay3"]

def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0

def run(network: Network) -> tuple[bool, str]:
    def start_relays() -> float:
        network.start_daemons(*RELAY_NAMES)
        wait_until(lambda: all(is_listening(network.get_address(name, 7200)) for name in RELAY_NAMES), 10, "the ports of the relays")
        return time.time()

    network.start_network(epoch_s=EPOCH_S, relay_count=7, has_sentinel=False)
    network.create_stream("scores", relay_count=7, pay_per_epoch=7 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    launch_time = network.launch_network()
    time.sleep(2)
    killed_at = time.time()
    network.kill_daemons(*RELAY_NAMES)
    time.sleep(9)
    network.kill_daemons(*LEDGER_NODES)
    downtime_s = start_relays() - killed_at
    sleep_until(killed_at + 13.2)
    if not IS_CONTROL:
        killed_at = time.time()
        network.kill_daemons(*RELAY_NAMES)
        downtime_s += start_relays() - killed_at
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 1)
    earnings = [network.get_earnings(relay_id).values() for relay_id in range(1, 5)]
    losses_ms = [2000 * EPOCH_S - sum(row["pay"] for row in rows) for rows in earnings]
    return max(losses_ms) > 1000 * downtime_s + 500, f"relays 1 to 3 were down for {1000 * downtime_s:.0f} ms, and relays 1 to 4 unpaid for {losses_ms} ms"

run_scenario(run)
PYTHON
