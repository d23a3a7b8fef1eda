#!/usr/bin/env bash
# Relays return from a stop during a ledger pause that is shorter than the grace, and restart once more before it ends.
# Promise: unpaid time never exceeds the real downtime. CONTROL=1 omits the second restart.
PYTHONPATH=$(dirname "$0") exec python3 - <<'PYTHON'
from concurrent.futures import ThreadPoolExecutor

from court_network import *

RELAY_IDS = [1, 2, 3, 4]
LEDGER_PAUSE_S = 4.8


def run_restarts(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=40, relay_count=5, has_sentinel=False)
    network.create_stream("news", relay_count=5, pay_per_epoch=200000)
    network.launch_network()
    downtimes_s = dict.fromkeys(RELAY_IDS, 0.0)

    def kill_relay(relay_id: int) -> None:
        downtimes_s[relay_id] -= time.time()
        network.kill_daemons(f"relay{relay_id}")

    def start_relay(relay_id: int) -> None:
        network.start_daemons(f"relay{relay_id}")
        network.wait_until_ready(f"relay{relay_id}")
        downtimes_s[relay_id] += time.time()

    def apply_to_relays(action: Callable[[int], None]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(action, RELAY_IDS))

    def signal_ledger(signal_number: int) -> None:
        for name in LEDGER_NODES:
            network.daemons[name].send_signal(signal_number)

    time.sleep(3)
    for relay_id in RELAY_IDS:  # The kills have different phases of the presence interval.
        kill_relay(relay_id)
        time.sleep(0.25)
    time.sleep(10)
    signal_ledger(signal.SIGSTOP)
    resume_time_s = time.time() + LEDGER_PAUSE_S
    threading.Timer(LEDGER_PAUSE_S, signal_ledger, [signal.SIGCONT]).start()
    apply_to_relays(start_relay)
    sleep_until(resume_time_s - 0.4)
    if not IS_CONTROL:
        apply_to_relays(kill_relay)
        apply_to_relays(start_relay)
    network.run_command("epoch", "wait")
    rows = [(network.get_earnings(relay_id)[1], round(downtimes_s[relay_id] * 1000)) for relay_id in RELAY_IDS]
    if any("ledger down" in earning["reasons"] for earning, _ in rows):
        raise SetupError("the ledger's pause became unobserved time")
    times_ms = [(earning["unpaid_ms"], downtime_ms) for earning, downtime_ms in rows]
    return any(unpaid_ms > downtime_ms for unpaid_ms, downtime_ms in times_ms), f"(unpaid_ms, ms from each kill to /readyz) by relay: {times_ms}"


run_scenario(run_restarts)
PYTHON
