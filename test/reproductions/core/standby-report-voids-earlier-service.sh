#!/bin/bash
# Expects that service during a ledger outage is paid if a publisher reports it within 1.5 epochs.
# A publisher is killed halfway through an outage, and a standby on another state directory takes over. After the outage the first
# publisher returns with its state directory. CONTROL=1 restarts it at once, in place of the standby.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, HALF_OUTAGE_S = 90, 25

def run(network: Network) -> tuple[bool, str]:
    def start_publisher(host: str) -> None:
        network.start_process(host, "publish", "scores", "--publisher-key", "scores.key", "--data-directory", f"{host}.data").stdin.write(b"line\n")
        time.sleep(2)

    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=EPOCH_S * 1000)  # 1 for each ms.
    start_publisher("standby")  # It stores the routes that it needs in the outage.
    network.daemons["standby"].stdin.close()
    network.daemons["standby"].wait()
    start_publisher("primary")
    network.launch_network()
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(HALF_OUTAGE_S)
    network.kill_daemons("primary")
    start_publisher("primary" if IS_CONTROL else "standby")
    time.sleep(HALF_OUTAGE_S)
    network.start_daemons(*LEDGER_NODES)
    time.sleep(15)
    if not IS_CONTROL:
        network.kill_daemons("standby")
        start_publisher("primary")
    network.run_command("epoch", "wait")
    paid_ms = network.query_json("sponsor", "statement", "--sponsor-key", "sponsor.key")[0]["amount"]
    return paid_ms < (EPOCH_S - 0.75 * HALF_OUTAGE_S) * 1000, f"the relays served for {EPOCH_S * 1000} ms, and were paid for {paid_ms}"

run_scenario(run)
PYTHON
