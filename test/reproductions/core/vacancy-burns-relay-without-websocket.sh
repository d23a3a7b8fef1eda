#!/bin/bash
# Expects that a relay without a WebSocket URL owes nothing to WebSocket subscribers, and keeps its pay.
# Only relay 1 of five has no URL. Relay 2 starts maintenance, which leaves its position vacant. CONTROL=1 omits the maintenance.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=5)
    for relay_id in range(2, 6):
        name = f"relay{relay_id}"
        network.kill_daemons(name)
        network.write_config(name, node_key=f"{name}.key", listen_address=network.get_address(name, 7200), browser_listen_address=network.get_address(name, 7201))
        network.start_daemons(name)
        network.run_owner_command(relay_id, "update", "--websocket-url", f"ws://{network.get_address(name, 7201)}")
        network.wait_until_ready(name)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)
    network.start_publisher("scores", messages_per_s=50)
    launch_time = network.launch_network()
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers", "subscribe", "-url", url, "-count", 100, "-limit", 5000, "-websocket", binary=network.tool)
    sleep_until(launch_time + EPOCH_S / 2)
    if not IS_CONTROL:
        network.run_command("relay", "maintenance", "start", "--node-key", "relay2.key")
    sleep_until(launch_time + 2.95 * EPOCH_S)
    if network.daemons["subscribers"].poll() is not None:
        raise SetupError("the subscribers have exited")
    row = network.get_earnings(1)[2]
    return row["withheld"] > 0, f"receipts withheld {row['withheld']} of relay 1's pay of {row['pay']} for epoch 2"

run_scenario(run)
PYTHON
