#!/bin/bash
# Expects that a partition costs an honest relay only its pay for that time, and that a waiting case expires after 3 T.
# Relay 1's port is blocked until the sentinel accuses it. The sponsor then closes the streams that relay 1 is on, and
# leaves the others open. CONTROL=1 closes them without the partition. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20
STREAM_NAMES = [f"match{index}" for index in range(8)]

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=8)
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=3, pay_per_epoch=60000)
        network.start_publisher(name, messages_per_s=20)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 80, withholding_limit=100)
    sleep_until(launched_at + 1.5 * EPOCH_S)

    served_names = [name for name in STREAM_NAMES if 1 in network.list_stream_relays(name)]
    if not IS_CONTROL:
        network.block_relay_port(1)
        wait_until(lambda: network.get_relay(1)["open_case_id"], EPOCH_S, "the sentinel's accusation")
        network.unblock_relay_port()
    network.run_command("stream", "close", *served_names, "--sponsor-key", "sponsor.key")

    time.sleep(6 * EPOCH_S)
    print(network.run_command("relay", "list"))
    print(network.run_command("case", "list", "--relay", 1))
    relay = network.get_relay(1)
    return relay["stream_count"] == 0, (f"6 epochs later relay 1 is {relay['status']}, with {relay['stream_count']} streams, "
                                        f"open case {relay['open_case_id']} and held pay {relay['held_pay']}")

run_scenario(run)
PYTHON
