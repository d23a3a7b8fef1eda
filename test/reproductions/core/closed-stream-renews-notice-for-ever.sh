#!/bin/bash
# Expects that a leaving relay's notice ends once it serves again, so that it can withdraw.
# Relay 1's port is blocked, and its owner leaves. The port opens again at the jury's verdict of downtime.
# The sponsor then closes the relay's only stream. CONTROL=1 leaves the stream open. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=12)
    network.create_stream("scores", relay_count=12, pay_per_epoch=240000)
    network.start_publisher("scores", messages_per_s=20)
    launched_at = network.launch_network()
    network.start_subscribers("scores", 600, withholding_limit=100)
    sleep_until(launched_at + 1.5 * EPOCH_S)

    network.block_relay_port(1)
    blocked_at = time.time()
    case_id = wait_until(lambda: network.get_relay(1)["open_case_id"], EPOCH_S, "the sentinel's accusation")
    network.run_owner_command(1, "leave")
    verdict = wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], EPOCH_S, "the verdict")
    network.unblock_relay_port()
    print(f"the verdict is {verdict} after a partition of {time.time() - blocked_at:.1f} s")
    print(network.run_command("case", "list", "--relay", 1))
    if not IS_CONTROL:
        network.run_command("stream", "close", "scores", "--sponsor-key", "sponsor.key")

    time.sleep(6 * EPOCH_S)
    print(network.run_command("case", "list", "--relay", 1))
    relay = network.get_relay(1)
    return relay["notice_ends_at"] is not None, (f"6 epochs later relay 1 is {relay['status']}, with {relay['stream_count']} streams, "
                                                 f"open case {relay['open_case_id']} and notice_ends_at {relay['notice_ends_at']}")

run_scenario(run)
PYTHON
