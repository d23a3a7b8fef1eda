#!/bin/bash
# Expects no consequence for a relay that loses under 1% of its deliveries in every window of one epoch: a firewall cuts relay 1 off
# from its peers and from the publisher of a quiet stream. Consecutive publish commands, each shorter than a twentieth of an epoch,
# feed the busy stream that it serves in full. CONTROL=1 sends the same lines through one command. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from short_runs import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, BLOCKED_GROUP_ID = 30, 8, 1, 5, 4321
QUIET_MESSAGES_PER_S, QUIET_COUNT, BUSY_COUNT = 40, 160, 160

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    name = f"relay{RELAY_ID}"
    network.kill_daemons(name)
    network.start_process(name, "relay", "run", "-c", f"{name}.toml", group_id=BLOCKED_GROUP_ID)
    network.wait_until_ready(name)
    for stream, count in {"quiet": QUIET_COUNT, "busy": BUSY_COUNT}.items():
        network.create_stream(stream, RELAY_COUNT, pay_per_epoch=80000)
        network.start_subscribers(stream, count, sends_reports=True)
    network.start_process("publisher-quiet", "publish", "-key", "quiet.key", "-rate", QUIET_MESSAGES_PER_S, "quiet",
                          binary=network.tool, group_id=BLOCKED_GROUP_ID + 1)
    busy = RepeatedPublisher(network, "busy", write_count=10, lines_per_write=400)
    launched_at = network.launch_network()
    sleep_until(launched_at + EPOCH_S)
    rules = [f"meta skgid {BLOCKED_GROUP_ID} ip daddr != 127.0.2.{RELAY_ID}", f"meta skgid {BLOCKED_GROUP_ID + 1} ip daddr 127.0.2.{RELAY_ID}"]
    chain = "".join(f"{rule} tcp dport 7200 reject with tcp reset; " for rule in rules)
    subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {chain} }}; }}"], check=True)
    while time.time() < launched_at + (1 + EPOCH_COUNT) * EPOCH_S and network.get_relay(RELAY_ID)["status"] != "ejected":
        time.sleep(1)
    quiet_deliveries, busy_deliveries = QUIET_MESSAGES_PER_S * QUIET_COUNT, busy.stop_publishing() * BUSY_COUNT
    print_audit(network, RELAY_ID)
    status, rows = network.get_relay(RELAY_ID)["status"], network.get_earnings(RELAY_ID).values()
    burned_pay = sum(row["withheld"] + row["downtime_deduction"] + row["forfeited"] for row in rows)
    loss = quiet_deliveries / (quiet_deliveries + busy_deliveries)
    return burned_pay > 0, f"relay {RELAY_ID} lost about {loss:.2%} of its deliveries, is {status}, and {burned_pay} of its pay of {sum(row['pay'] for row in rows)} was burned"

run_scenario(run)
PYTHON
