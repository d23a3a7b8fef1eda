#!/bin/bash
# Expects that unpaid time never exceeds downtime. Three absent relays return at the start of a ledger pause of 5 s, serve,
# and stop for 4.5 s just before its end. CONTROL=1 omits the ledger's pause.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 30
RELAY_IDS = [1, 2, 3]

def run(network: Network) -> tuple[bool, str]:
    relays = [f"relay{relay_id}" for relay_id in RELAY_IDS]

    def signal_ledger(signal_number: int) -> None:
        for name in [] if IS_CONTROL else LEDGER_NODES:
            network.daemons[name].send_signal(signal_number)

    network.start_network(epoch_s=EPOCH_S, relay_count=7, has_sentinel=False)
    network.create_stream("scores", relay_count=7, pay_per_epoch=7 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=5)
    launch_time = network.launch_network()
    sleep_until(launch_time + 2)
    stopped_at = time.time()
    network.kill_daemons(*relays)
    sleep_until(launch_time + 11)
    signal_ledger(signal.SIGSTOP)
    network.start_daemons(*relays)
    network.wait_until_ready(*relays)
    downtime_s = time.time() - stopped_at
    sleep_until(launch_time + 15.8)
    stopped_at = time.time()
    network.kill_daemons(*relays)
    sleep_until(launch_time + 16)
    signal_ledger(signal.SIGCONT)
    sleep_until(launch_time + 20.3)
    network.start_daemons(*relays)
    network.wait_until_ready(*relays)
    downtime_ms = round(1000 * (downtime_s + time.time() - stopped_at))
    sleep_until(launch_time + EPOCH_S + 1)
    unpaid_ms = [EPOCH_S * 1000 - network.get_earnings(relay_id)[1]["pay"] for relay_id in RELAY_IDS]
    return max(unpaid_ms) > downtime_ms, f"relays that were down for {downtime_ms} ms were unpaid for {unpaid_ms} ms"

run_scenario(run)
PYTHON
