#!/bin/bash
# Expects that a relay which is stopped for longer than the grace and two keepalive intervals is unpaid for that time.
# A follower loses its peers as the relays are paused, and regains them PARTITION_S later. CONTROL=1 leaves it connected. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 60
PARTITION_S = 4.5
STOP_S = 11.5
RELAY_COUNT = 15
STOPPED_IDS = range(1, 13)
GROUP_BASE = 5000

def start_daemons(network: Network, *names: str) -> None:
    """Gives each ledger node a group ID, by which nftables recognizes its connections."""
    for name in names:
        role = name.rstrip("0123456789")
        network.start_process(name, role, "run", "-c", f"{name}.toml", group_id=GROUP_BASE + int(name[6:]) if role == "ledger" else None)

def block_peers(node_id: int) -> None:
    rules = f"ip daddr 127.0.1.{node_id} tcp dport 7101 drop; ip saddr 127.0.1.{node_id} tcp sport 7101 drop; meta skgid {GROUP_BASE + node_id} tcp dport 7101 drop"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"], check=True)

def run(network: Network) -> tuple[bool, str]:
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    network.create_stream("quotes", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    network.start_publisher("quotes", messages_per_s=1)
    end_time_s = network.launch_network() + EPOCH_S
    time.sleep(3)
    followers = [node for node in network.query_json("ledger", "status") if node["state"] == "follower"]
    if not IS_CONTROL:
        block_peers(max(followers, key=lambda node: node["watcher_count"])["id"])
    for relay_id in STOPPED_IDS:
        network.daemons[f"relay{relay_id}"].send_signal(signal.SIGSTOP)
    time.sleep(PARTITION_S)
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table ip partition"], check=True)
    time.sleep(STOP_S - PARTITION_S)
    for relay_id in STOPPED_IDS:
        network.daemons[f"relay{relay_id}"].send_signal(signal.SIGCONT)
    sleep_until(end_time_s + 3)
    unpaid_ms = sorted(network.get_earnings(relay_id)[1]["unpaid_ms"] for relay_id in STOPPED_IDS)
    # Each end of a stop is uncertain by two intervals of 1 s, and 1 s more allows for rounds and scheduling.
    return unpaid_ms[0] < (STOP_S - 5) * 1000, f"the relays were stopped for {STOP_S} s, and unpaid for {unpaid_ms} ms"

Network.start_daemons = start_daemons
run_scenario(run)
PYTHON
