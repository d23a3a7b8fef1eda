#!/bin/bash
# Expects that a running relay which always reaches a majority of the ledger has no unpaid time.
# Three followers of seven nodes are paused together, several times in one epoch. CONTROL=1 pauses only one.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 120
GRACE_S = 9
PAUSED_COUNT = 1 if IS_CONTROL else 3
RELAY_IDS = range(1, 41)
LEDGER_NODES.extend(["ledger4", "ledger5", "ledger6", "ledger7"])

def run(network: Network) -> tuple[bool, str]:
    network.start_network(EPOCH_S, len(RELAY_IDS), has_sentinel=False)
    network.create_stream("quotes", len(RELAY_IDS), pay_per_epoch=len(RELAY_IDS) * EPOCH_S * 1000)
    network.start_publisher("quotes", messages_per_s=1)
    end_time_s = network.launch_network() + EPOCH_S
    pause_count = 0
    while time.time() < end_time_s - GRACE_S - 8:
        followers = [node for node in network.query_json("ledger", "status") if node["state"] == "follower"]
        followers.sort(key=lambda node: -node["watcher_count"])
        processes = [network.daemons[f"ledger{node['id']}"] for node in followers[:PAUSED_COUNT]]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(GRACE_S + 3)
        for process in processes:
            process.send_signal(signal.SIGCONT)
        network.wait_until_ready(*LEDGER_NODES)
        time.sleep(3)
        pause_count += 1
    sleep_until(end_time_s + 3)
    earnings = {relay_id: network.get_earnings(relay_id)[1] for relay_id in RELAY_IDS}
    unpaid_ms = {relay_id: row["unpaid_ms"] for relay_id, row in earnings.items() if row["unpaid_ms"]}
    for relay_id in unpaid_ms:
        print(relay_id, earnings[relay_id]["amount"], earnings[relay_id]["reasons"])
    return bool(unpaid_ms), f"after {pause_count} pauses of {PAUSED_COUNT} of 7 nodes, the running relays' unpaid_ms by relay ID is {unpaid_ms}"

run_scenario(run)
PYTHON
