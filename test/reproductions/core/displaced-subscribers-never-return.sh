#!/bin/bash
# Expects that honest relays keep their pay once another relay's maintenance is over. Four relays have a capacity of 20 and one of
# 200, and 160 billed accounts subscribe. The large one is in maintenance for 5 s of epoch 2. CONTROL=1 omits the maintenance.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime

from court_network import *

EPOCH_S = 20
CAPACITIES = {1: 20, 2: 20, 3: 20, 4: 20, 5: 200}

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=0)
    for relay_id, capacity in CAPACITIES.items():
        network.join_relay(relay_id, capacity=capacity)
    network.wait_until_ready(*[f"relay{relay_id}" for relay_id in CAPACITIES])
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)
    network.start_publisher("scores", messages_per_s=20)
    network.start_subscribers("scores", count=160, withholding_limit=5000)
    network.launch_network()
    launch_time = datetime.fromisoformat(network.query_json("status")["launch_time"]).timestamp()
    sleep_until(launch_time + 1.1 * EPOCH_S)
    if not IS_CONTROL:
        network.run_owner_command(5, "maintenance", "start")
        time.sleep(5)
        network.run_owner_command(5, "maintenance", "end")
    sleep_until(launch_time + 6.95 * EPOCH_S)
    positions = network.query_json("stream", "show", "scores", "--sponsor-key", "sponsor.key")["positions"]
    audiences = {position["relay_id"]: position["subscriber_count"] for position in positions}
    withheld = {relay_id: network.get_earnings(relay_id)[6]["withheld"] for relay_id in range(1, 5)}
    return any(withheld.values()), f"of {1000 * EPOCH_S} in epoch 6, receipts withheld {withheld}; the relays' audiences are {audiences}"

run_scenario(run)
PYTHON
