#!/bin/bash
# Expects that receipts burn the pay of a relay that serves only auditors, while one of two issuers has the ledger.
# Relay 1 drops a fifth of its batches. The stream's home issuer is cut off from the ledger from epoch 1 to epoch 5.
# CONTROL=1 omits the partition.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20
ISSUER_GROUP_ID = 5000

def start_home_issuer(network: Network) -> None:
    network.start_process("sponsor2", "sponsor", "run", "-c", "sponsor2.toml", "--issuer-index", 1, group_id=ISSUER_GROUP_ID)
    network.wait_until_ready("sponsor2")

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=2, drop_percent=20)
    network.kill_daemons("sponsor2")
    start_home_issuer(network)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=100000)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + EPOCH_S / 2)
    rule = f"meta skgid {ISSUER_GROUP_ID} ip daddr 127.0.1.0/24 {'accept' if IS_CONTROL else 'drop'}"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    sleep_until(launch_time + 4.1 * EPOCH_S)
    subprocess.run(["nft", "delete table ip partition"], check=True)
    sleep_until(launch_time + 5 * EPOCH_S)
    row = network.get_earnings(1)[2]
    return row["withheld"] < 0.6 * row["pay"], f"receipts withheld {row['withheld']} of the dropper's pay of {row['pay']} for epoch 2"

run_scenario(run)
PYTHON
