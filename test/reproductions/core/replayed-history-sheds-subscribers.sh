#!/bin/bash
# Expects that a relay serves all of its subscribers, and keeps its pay, after a quick restart. They use half of its bandwidth_mbit.
# The stream has run at a steady rate for 220 s. CONTROL=1 first restarts the publisher, which then has little to replay.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, MESSAGES_PER_S, PAYLOAD_SIZE, FRAME_OVERHEAD = 20, 10, 3500, 150

def run(network: Network) -> tuple[bool, str]:
    def get_statistics() -> dict[str, int]:
        return network.query_json("relay", "statistics", "-c", "relay1.toml")

    def start_publisher() -> None:
        network.start_process("publisher", "publish", "-key", "scores.key", "-rate", MESSAGES_PER_S, "-size", PAYLOAD_SIZE, "scores", binary=network.tool)

    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=5)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)
    start_publisher()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    time.sleep(220)  # Subscriptions have left their limited tickets, which the relay spares, after 2,040 batches.
    subscriber_count = get_statistics()["subscription_count"]
    bandwidth_mbit = round(2 * subscriber_count * MESSAGES_PER_S * (PAYLOAD_SIZE + FRAME_OVERHEAD) * 8 / 1e6)
    if IS_CONTROL:
        network.kill_daemons("publisher")
        start_publisher()
        time.sleep(3)
    launch_time = network.launch_network()
    network.daemons["relay1"].terminate()
    network.daemons["relay1"].wait()
    network.start_process("relay1", "relay", "run", "-c", "relay1.toml", "--bandwidth-mbit", bandwidth_mbit)
    network.wait_until_ready("relay1")
    counts = []
    while time.time() < launch_time + 2.9 * EPOCH_S:
        time.sleep(5)
        counts.append(get_statistics()["subscription_count"])
    print(f"bandwidth_mbit {bandwidth_mbit}; {subscriber_count} subscriptions before the restart, and every 5 s after it: {counts}; {get_statistics()}")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    row = network.get_earnings(1)[2]
    return row["withheld"] > row["pay"] / 100, f"receipts withheld {row['withheld']} of {row['pay']} in the epoch after that of the restart"

run_scenario(run)
PYTHON
