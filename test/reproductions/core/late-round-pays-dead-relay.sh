#!/bin/bash
# Expects that a silence beyond the grace is unpaid, even if the ledger is interrupted in it.
# Relay 1 is down for 13 s, over twice the grace, and the ledger nodes are paused for 3.5 s in the middle. CONTROL=1 omits the pause.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, GRACE_MS = 60, 5, 6000

def run(network: Network) -> tuple[bool, str]:
    def signal_ledger(signal_number: int) -> None:
        for name in [] if IS_CONTROL else LEDGER_NODES:
            network.daemons[name].send_signal(signal_number)

    network.start_network(epoch_s=EPOCH_S, relay_count=RELAY_COUNT, has_sentinel=False)
    network.create_stream("scores", relay_count=RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)  # 1 for each relay and ms.
    network.start_publisher("scores", messages_per_s=5)
    network.launch_network()
    time.sleep(5)
    network.kill_daemons("relay1")
    killed_at_s = time.time()
    sleep_until(killed_at_s + 5)
    signal_ledger(signal.SIGSTOP)
    sleep_until(killed_at_s + 8.5)
    signal_ledger(signal.SIGCONT)
    sleep_until(killed_at_s + 13)
    network.start_daemons("relay1")
    network.run_command("epoch", "wait")
    earning = network.get_earnings(1)[1]
    paid_silence_ms = earning["pay"] - (EPOCH_S - 13) * 1000
    return paid_silence_ms > GRACE_MS, f"relay 1 was down for 13000 ms, and was paid for {paid_silence_ms} ms of them; reasons: {earning['reasons']}"

run_scenario(run)
PYTHON
