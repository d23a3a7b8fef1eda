#!/bin/bash
# Expects that a relay which omits 0.85% of every subscriber's batches keeps its pay. Every account is billed.
# Half of the subscribers cannot reach the only issuer until the end of epoch 4, when their leases have expired. CONTROL=1 blocks nobody. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S, BLOCKED_GROUP_ID = 30, 4001

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1, drop_percent=0.85)
    network.kill_daemons("publisher-scores")
    network.start_publisher("scores", messages_per_s=200)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=50, withholding_limit=5000)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.start_process("blocked-subscribers", "subscribe", "-url", url, "-count", 50, "-limit", 5000, binary=network.tool, group_id=BLOCKED_GROUP_ID)
    time.sleep(4)
    rule = "" if IS_CONTROL else f"meta skgid {BLOCKED_GROUP_ID} tcp dport 7300 reject with tcp reset;"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rule} }}; }}"], check=True)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 4 * EPOCH_S)
    subprocess.run(["nft", "delete table ip partition"], check=True)
    sleep_until(launch_time + 4.95 * EPOCH_S)
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    row = network.get_earnings(1)[4]
    return row["withheld"] > row["pay"] / 100, f"receipts withheld {row['withheld']} of {row['pay']}"

run_scenario(run)
PYTHON
