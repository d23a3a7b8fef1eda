#!/bin/bash
# Expects that a relay which omits 0.5% of every subscriber's batches, half of its allowance, keeps its pay. Every account is billed.
# The port of the only issuer refuses connections until the leases have expired, and reopens at the end of epoch 6.
# CONTROL=1 leaves the port open. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1, drop_percent=0.5)
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    time.sleep(4)
    rule = "" if IS_CONTROL else "tcp dport 7300 reject with tcp reset;"
    subprocess.run(["nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"], check=True)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 6 * EPOCH_S)
    subprocess.run(["nft", "delete table ip partition"], check=True)
    sleep_until(launch_time + 7 * EPOCH_S)
    row = network.get_earnings(1)[6]
    return row["withheld"] > row["pay"] / 100, f"receipts withheld {row['withheld']} of {row['pay']}"

run_scenario(run)
PYTHON
