#!/bin/bash
# Expects that billed accounts' receipts burn the pay of a relay that serves only auditors, also after a change of the relay count.
# Relay 1 drops half of its batches, and the stream grows from 5 to 6 relays when epoch 2 begins. CONTROL=1 leaves the update out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=5)
    network.kill_daemons("relay1")
    dropper = network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200),
                                    "-percent", 50, "-serve-auditors", binary=network.tool)
    network.create_stream("scores", relay_count=5, pay_per_epoch=120000)
    network.join_relay(6)
    network.start_publisher("scores", messages_per_s=50)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=10000)
    dropper.send_signal(signal.SIGUSR1)
    if not IS_CONTROL:
        network.run_command("stream", "update", "scores", "--relay-count", 6, "--sponsor-key", "sponsor.key")
    sleep_until(launch_time + 4.25 * EPOCH_S)
    earning = network.get_earnings(1)[2]
    return earning["withheld"] < earning["pay"] * 3 / 4, f"receipts withheld {earning['withheld']} of the dropper's pay of {earning['pay']} for epoch 2"

run_scenario(run)
PYTHON
