#!/bin/bash
# Expects that receipts burn no pay of an honest relay for a maintenance of 20 s, which is already unpaid, while the sponsor's
# daemon is down. CONTROL=1 leaves the daemon running. FAULT=partition cuts the subscribers off from it instead. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, MAINTENANCE_S = 60, 6, 1, 20
FAULT = "none" if IS_CONTROL else os.environ.get("FAULT", "crash")

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    network.start_subscribers("scores", 120, withholding_limit=50000)
    time.sleep(5)
    launched_at = network.launch_network()

    sleep_until(launched_at + 18)
    if FAULT == "crash":
        network.kill_daemons("sponsor1")
    elif FAULT == "partition":
        rule = "ip saddr 127.0.9.1 tcp dport 7300 reject with tcp reset"
        subprocess.run(["nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
    network.run_owner_command(RELAY_ID, "maintenance", "start")
    time.sleep(MAINTENANCE_S)
    network.run_owner_command(RELAY_ID, "maintenance", "end")
    time.sleep(1)
    if FAULT == "crash":
        network.start_daemons("sponsor1")
    elif FAULT == "partition":
        network.unblock_relay_port()

    sleep_until(launched_at + 2 * EPOCH_S + 5)  # Claims follow the settlement by 3T/4.
    rows = {relay_id: network.get_earnings(relay_id)[1] for relay_id in range(1, RELAY_COUNT + 1)}
    print({relay_id: (row["pay"], row["withheld"]) for relay_id, row in rows.items()})
    row = rows[RELAY_ID]
    return row["withheld"] > 0, f"relay {RELAY_ID} was paid {row['pay']} of {EPOCH_S * 1000} for the time that it served, and receipts burned {row['withheld']} of that"

run_scenario(run)
PYTHON
