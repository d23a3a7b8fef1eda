#!/bin/bash
# Expects that the settlement after a stream's closure refunds its deposit. One relay dies during a ledger outage,
# and the stream is closed two epochs later, after that relay's substitution. CONTROL=1 leaves the ledger running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 16

def run(network: Network) -> tuple[bool, str]:
    def get_balance() -> int:
        return network.query_json("account", "balance", network.keys["sponsor"])["balance"]

    network.start_network(epoch_s=EPOCH_S, relay_count=6, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=5)
    launch_time = network.launch_network()
    dead_relay_id = network.list_stream_relays("scores")[0]
    if not IS_CONTROL:
        network.kill_daemons(*LEDGER_NODES)
    time.sleep(4)
    network.kill_daemons(f"relay{dead_relay_id}")
    time.sleep(4)
    if not IS_CONTROL:
        network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 2)
    wait_until(lambda: dead_relay_id not in network.list_stream_relays("scores"), 8, "the substitution")
    balance = get_balance()
    network.run_command("stream", "close", "scores", "--sponsor-key", "sponsor.key")
    refunds = []
    while len(refunds) < 6 and not any(refunds):
        network.run_command("epoch", "wait")
        refunds.append(get_balance() - balance)
    return len(refunds) > 1, f"the settlements after the closure refunded {refunds}"

run_scenario(run)
PYTHON
