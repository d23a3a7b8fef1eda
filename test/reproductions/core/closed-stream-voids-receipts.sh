#!/bin/bash
# Expects that billed accounts' receipts burn the pay of a relay that serves only auditors, also in a stream's last epoch.
# Relay 1 drops half of its batches in epoch 2, and the stream is closed 2 s before that epoch's end. CONTROL=1 leaves it open.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=5)
    network.kill_daemons("relay1")
    dropper = network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200),
                                    "-percent", 50, "-serve-auditors", binary=network.tool)
    network.create_stream("scores", relay_count=5, pay_per_epoch=100000)
    network.start_publisher("scores", messages_per_s=50)
    network.start_subscribers("scores", count=100, withholding_limit=10000)
    launch_time = network.launch_network()
    sleep_until(launch_time + EPOCH_S)
    dropper.send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 2 * EPOCH_S - 2)
    if not IS_CONTROL:
        network.run_command("stream", "close", "scores", "--sponsor-key", "sponsor.key")
    sleep_until(launch_time + 3.25 * EPOCH_S)
    earning = network.get_earnings(1)[2]
    return earning["withheld"] < earning["pay"] / 2, f"receipts withheld {earning['withheld']} of the dropper's pay of {earning['pay']} for epoch 2"

run_scenario(run)
PYTHON
