#!/bin/bash
# Expects no pay for a silence of 9 s on a relay's data port, beyond one presence grace, when maintenance follows it.
# CONTROL=1 starts the maintenance with the silence. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, SILENCE_S, GRACE_S = 60, 8, 9, 6

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=100)
    network.start_subscribers("scores", 100, sends_reports=True)
    network.launch_network()
    epoch = network.query_json("epoch", "wait")["settled_epoch"] + 1
    started_at = time.time()

    time.sleep(5)
    network.block_relay_port(1, nft_action="drop")
    served_ms = round(1000 * (time.time() - started_at))
    time.sleep(0 if IS_CONTROL else SILENCE_S)
    network.run_owner_command(1, "maintenance", "start")
    network.run_command("epoch", "wait")
    network.run_command("epoch", "wait")  # Claims follow the settlement.
    row = network.get_earnings(1)[epoch]
    kept_ms = row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"]
    return kept_ms > served_ms + 1000 * GRACE_S, f"relay 1 served {served_ms} ms and kept the pay for {kept_ms} ms"

run_scenario(run)
PYTHON
