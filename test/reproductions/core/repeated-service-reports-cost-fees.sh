#!/bin/bash
# Expects that a publisher's free units cover its reports. During a ledger outage of 80 s, the connections of a publisher of 30 streams
# to ten relays are reset every second. CONTROL=1 omits the resets.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, OUTAGE_S, RELAY_COUNT, PAY_PER_S = 30, 80, 10, 100
BALANCE = 100000
STREAMS = [f"feed{index}" for index in range(30)]

def reset_connections(network: Network, end_time: float) -> None:
    destinations = " or ".join(f"dst {network.get_address(f'relay{relay_id}', 7200)}" for relay_id in range(1, RELAY_COUNT + 1))
    while not IS_CONTROL and time.time() < end_time:
        network.run_command("-HKtn", f"( {destinations} )", binary="ss")
        time.sleep(1)
    sleep_until(end_time)

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    publisher_key, pay_per_epoch = network.generate_key("feeds"), RELAY_COUNT * EPOCH_S * PAY_PER_S
    for name in STREAMS:
        network.run_command("stream", "create", name, "--pay-per-epoch", pay_per_epoch, "--funding", 100 * pay_per_epoch, "--relay-count", RELAY_COUNT,
                            "--sponsor-key", "sponsor.key", "--publisher", publisher_key)
    wait_until(lambda: all(len(network.list_stream_relays(name)) == RELAY_COUNT for name in STREAMS), 120, "the relays of all streams")
    network.run_command("account", "transfer", "--from", "sponsor.key", "--to", publisher_key, "--amount", BALANCE)
    network.start_process("publisher", "publish", "-key", "feeds.key", "-rate", 5, "-size", 20, *STREAMS, binary=network.tool)
    launch_time = network.launch_network()
    sleep_until(launch_time + 5)
    network.kill_daemons(*LEDGER_NODES)
    reset_connections(network, launch_time + 5 + OUTAGE_S)
    network.start_daemons(*LEDGER_NODES)
    network.wait_until_ready(*LEDGER_NODES)
    time.sleep(2 * EPOCH_S)
    fees = BALANCE - network.query_json("account", "balance", publisher_key)["balance"]
    return fees > 0, f"the publisher paid {fees} in fees"

run_scenario(run)
PYTHON
