#!/bin/bash
# Expects that a suspended relay gets no streams until it is reachable, and that maintenance lifts no suspension.
# Relay 1's port is blocked for every other host until it is suspended. Its operator then starts maintenance, stops the daemon
# for 10 s, starts it and ends the maintenance. The port stays blocked. CONTROL=1 does not stop the daemon. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 30
RELAY_COUNT = 8
RELAY_GROUP_ID = 4241

def start_first_relay(network: Network) -> None:
    network.start_process("relay1", "relay", "run", "-c", "relay1.toml", group_id=RELAY_GROUP_ID)
    network.wait_until_ready("relay1")

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.kill_daemons("relay1")
    start_first_relay(network)
    network.create_stream("quotes", relay_count=RELAY_COUNT, pay_per_epoch=80000)
    network.start_publisher("quotes", messages_per_s=100)
    launched_at = network.launch_network()
    network.start_subscribers("quotes", 200, sends_reports=True)
    sleep_until(launched_at + EPOCH_S)

    rule = f"ip daddr 127.0.2.1 tcp dport 7200 meta skgid != {RELAY_GROUP_ID} reject with tcp reset"
    subprocess.run(["nft", f"table ip firewall {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    wait_until(lambda: network.get_relay(1)["status"] == "suspended", 3 * EPOCH_S, "the suspension")
    network.run_owner_command(1, "maintenance", "start")
    if not IS_CONTROL:
        network.kill_daemons("relay1")
    time.sleep(10)
    if not IS_CONTROL:
        start_first_relay(network)
    time.sleep(3)
    network.run_owner_command(1, "maintenance", "end")
    time.sleep(2)
    relay = network.get_relay(1)
    time.sleep(2 * EPOCH_S)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    return relay["stream_count"] > 0, f"after the maintenance the unreachable relay was {relay['status']}, with {relay['stream_count']} streams"

run_scenario(run)
PYTHON
