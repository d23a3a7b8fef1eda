#!/bin/bash
# Expects that the ledger counts a stream's connected subscribers after an issuer's restart and a new relay count.
# The sponsor's daemon restarts late in epoch 1, at whose end the relay count rises from 5 to 6. CONTROL=1 omits the restart.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=6)
    network.create_stream("scores", relay_count=5, pay_per_epoch=120000)
    network.start_publisher("scores", messages_per_s=50)
    launch_time = network.launch_network()
    sleep_until(launch_time + 0.3 * EPOCH_S)
    network.start_subscribers("scores", count=100, sends_reports=True)
    network.run_command("stream", "update", "scores", "--relay-count", 6, "--sponsor-key", "sponsor.key")
    sleep_until(launch_time + 0.7 * EPOCH_S)
    if not IS_CONTROL:
        network.kill_daemons("sponsor1")
        network.start_daemons("sponsor1")
    counts = {}
    for elapsed_epochs in (0.9, 1.2, 1.5, 1.75, 2, 2.25, 2.5, 2.9):
        sleep_until(launch_time + elapsed_epochs * EPOCH_S)
        positions = network.query_json("stream", "show", "scores", "--sponsor-key", "sponsor.key")["positions"]
        counts[elapsed_epochs] = sum(position["subscriber_count"] for position in positions)
    if counts[0.9] != 100 or network.daemons["subscribers-scores"].poll() is not None:
        raise SetupError(f"the subscribers were not connected: {counts}")
    return min(counts.values()) < 90, f"of 100 connected subscribers, the ledger counted {counts} by elapsed epochs"

run_scenario(run)
PYTHON
