#!/bin/bash
# Expects that relays which stay absent for over three epochs no longer excuse another relay's downtime.
# Two of 12 relays, with 17% of the stake, are killed for good. One epoch later relay 1's port is blocked for good, while it
# keeps sending keepalives. No case that opens over four epochs after the kills may count as a shared outage.
# CONTROL=1 blocks the port only once the two have been absent for four epochs. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime

from court_network import *

EPOCH_S = 20
RELAY_COUNT = 12
STREAM_NAMES = ["quotes", "scores"]

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=RELAY_COUNT, pay_per_epoch=120000)
        network.start_publisher(name, messages_per_s=80)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 160, sends_reports=True)
    sleep_until(launched_at + EPOCH_S)

    network.kill_daemons("relay11", "relay12")
    killed_at = time.time()
    sleep_until(killed_at + (4 if IS_CONTROL else 1) * EPOCH_S)
    network.block_relay_port(1)
    while (relay := network.get_relay(1))["status"] != "ejected" and time.time() < killed_at + 12 * EPOCH_S:
        time.sleep(2)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    cases = [network.query_json("case", "show", row["id"]) for row in network.query_json("case", "list", "--closed", "--relay", 1)]
    shared_ids = [case["id"] for case in cases
                  if case["shared_outage"] and datetime.fromisoformat(case["opened_at"]).timestamp() > killed_at + 4 * EPOCH_S]
    return bool(shared_ids), (f"{time.time() - killed_at:.0f} s after the two relays were killed, relay 1 is {relay['status']}; "
                              f"cases that opened after four epochs and count as a shared outage: {shared_ids}")

run_scenario(run)
PYTHON
