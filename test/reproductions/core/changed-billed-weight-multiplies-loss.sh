#!/bin/bash
# Expects that a relay within its allowed 1% keeps its pay where every account is billed. Relay 1 omits 0.5% of its batches.
# One account has 50 subscriptions, and two have one each. Two with a lower limit subscribe at the end of epoch 2. CONTROL=1 omits those.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime

from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=1)
    network.kill_daemons("relay1")
    network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 0.5, binary=network.tool)
    network.kill_daemons("sponsor1")
    sleep_until(int(time.time()) + 1)  # Each tick then closely follows a whole second, on which the epochs end.
    start_issuer(network, 0)
    network.launch_network()
    launch_time = datetime.fromisoformat(network.query_json("status")["launch_time"]).timestamp()
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")

    def start_account(account: str, withholding_limit: int, subscription_count: int = 1) -> None:
        token = network.run_command("sponsor", "token", account, "scores", "--token-secret", "token.secret", "--withholding-limit", withholding_limit)
        network.write_file(f"{account}.token", token)
        for _ in range(subscription_count):
            network.start_process(account, "subscribe", url, "--token-file", f"{account}.token")

    start_account("alice", 100000)
    start_account("bob", 100000)
    start_account("gateway", 100000, subscription_count=50)
    sleep_until(launch_time + EPOCH_S / 2)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    sleep_until(launch_time + 2 * EPOCH_S - 0.7)
    if not IS_CONTROL:
        start_account("carol", 2000)
        start_account("dave", 2000)
    sleep_until(launch_time + 2.95 * EPOCH_S)
    row = network.get_earnings(1)[2]
    return row["withheld"] > 0, f"receipts withheld {row['withheld']} of {row['pay']} for epoch 2"

run_scenario(run)
PYTHON
