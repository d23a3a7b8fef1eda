#!/bin/bash
# Expects that a restart during a ledger outage costs a relay at most its pay for that time.
# Five relays restart in turn, each for 3.5 s. CONTROL=1 leaves the ledger running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

import socket

EPOCH_S = 20

def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=6, has_sentinel=False)
    network.create_stream("scores", relay_count=6, pay_per_epoch=6 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    launch_time = network.launch_network()
    time.sleep(3)
    if not IS_CONTROL:
        network.kill_daemons(*LEDGER_NODES)
    downtimes_ms = {6: 0}
    for relay_id in range(1, 6):
        name, killed_at = f"relay{relay_id}", time.time()
        network.kill_daemons(name)
        time.sleep(3.5)
        network.start_daemons(name)
        wait_until(lambda: is_listening(network.get_address(name, 7200)), 10, f"the port of {name}")
        downtimes_ms[relay_id] = round(1000 * (time.time() - killed_at))
    time.sleep(3)
    if not IS_CONTROL:
        network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 1)
    losses_ms = {relay_id: 2000 * EPOCH_S - sum(row["pay"] for row in network.get_earnings(relay_id).values()) for relay_id in downtimes_ms}
    return any(losses_ms[relay_id] > downtimes_ms[relay_id] + 1000 for relay_id in losses_ms), f"relays were down for {downtimes_ms} ms and unpaid for {losses_ms} ms"

run_scenario(run)
PYTHON
