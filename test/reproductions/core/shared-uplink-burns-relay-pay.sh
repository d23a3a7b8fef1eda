#!/bin/bash
# Expects that a slow publisher accuses nobody. One publisher sends three streams, each to 5 of 14 relays, so one relay
# carries two. The publisher's own uplink is then limited to 95% of what it sends. No relay's link is limited.
# CONTROL=1 limits it to 200%. Needs nft, and tc with htb.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20
RELAY_COUNT = 14
STREAM_NAMES = ["quotes", "scores", "trades"]
PUBLISHER_GROUP_ID = 4242
UPLINK_SHARE = 2 if IS_CONTROL else 0.95

def run_shell(script: str) -> str:
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout

def count_uplink_bytes() -> int:
    return int(run_shell("tc -s class show dev lo classid 1:1").split("Sent ")[1].split()[0])

def run(network: Network) -> tuple[bool, str]:
    rule = f"meta skgid {PUBLISHER_GROUP_ID} meta priority set 1:1 counter"
    run_shell("ip link set lo mtu 1500 gso_max_size 1500; tc qdisc add dev lo root handle 1: htb; "
              "tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500; tc qdisc add dev lo parent 1:1 bfifo limit 100000; "
              f"nft 'table ip uplink {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}'")
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.generate_key("publisher")
    for name in STREAM_NAMES:
        network.run_command("stream", "create", name, "--pay-per-epoch", 50000, "--funding", 5000000, "--sponsor-key", "sponsor.key", "--publisher-key", "publisher.key")
        wait_until(lambda: len(network.list_stream_relays(name)) == 5, 60, f"the relays of {name}")
    network.start_process("publisher", "publish", "-key", "publisher.key", "-rate", 40, *STREAM_NAMES, binary=network.tool, group_id=PUBLISHER_GROUP_ID)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 120, sends_reports=True)
    sleep_until(launched_at + EPOCH_S)

    measured_at, byte_count = time.time(), count_uplink_bytes()
    time.sleep(10)
    bits_per_s = 8 * (count_uplink_bytes() - byte_count) / (time.time() - measured_at)
    run_shell(f"tc class change dev lo parent 1: classid 1:1 htb rate {int(UPLINK_SHARE * bits_per_s)}bit quantum 1500")
    print(f"the publisher sends {bits_per_s:.0f} bit/s, to", {name: network.list_stream_relays(name) for name in STREAM_NAMES})
    limited_at = time.time()
    while time.time() < limited_at + 8 * EPOCH_S and not network.query_json("case", "list", "--verdict", "ejected"):
        time.sleep(3)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    relays = [network.get_relay(relay_id) for relay_id in range(1, RELAY_COUNT + 1)]
    penalized = [{key: relay[key] for key in ("id", "status", "total_paid", "deducted_pay", "forfeited_pay")}
                 for relay in relays if relay["status"] != "active" or relay["deducted_pay"]]
    return bool(penalized), f"penalized relays after {time.time() - limited_at:.0f} s: {penalized}"

run_scenario(run)
PYTHON
