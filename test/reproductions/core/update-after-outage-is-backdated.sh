#!/bin/bash
# Expects that an update changes a stream's pay only when the epoch ends in which the sponsor made it.
# One of three ledger nodes is dead, and another is paused for 130 s. 5 s before it continues, the sponsor raises the pay of one
# stream a hundredfold and closes another. CONTROL=1 runs both commands 10 s after it has continued.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, OUTAGE_S, PAY = 20, 130, 1000

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    for name in ("raised", "closed", "unchanged"):
        network.create_stream(name, relay_count=5, pay_per_epoch=PAY)
        network.start_publisher(name, messages_per_s=5)
    network.run_command("stream", "top-up", "raised", 10**7, "--sponsor-key", "sponsor.key")
    launch_time_s = network.launch_network()
    time.sleep(5)
    network.kill_daemons("ledger3")
    network.daemons["ledger2"].send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S - 5)
    threading.Timer(5, network.daemons["ledger2"].send_signal, [signal.SIGCONT]).start()
    time.sleep(15 if IS_CONTROL else 0)
    elapsed_epochs = (time.time() - launch_time_s) / EPOCH_S
    commands = [network.start_process("update", "stream", "update", "raised", "--pay-per-epoch", 100 * PAY, "--sponsor-key", "sponsor.key"),
                network.start_process("close", "stream", "close", "closed", "--sponsor-key", "sponsor.key")]
    if any(command.wait() for command in commands):
        raise SetupError("stream update or stream close failed")
    network.wait_until_ready(*LEDGER_NODES[:2])
    last_epoch = int(elapsed_epochs) + 3
    wait_until(lambda: network.query_json("status")["settled_epoch"] >= last_epoch, 4 * EPOCH_S, f"the settlement of epoch {last_epoch}")
    charges = {row["stream_name"]: row["amount"] for row in network.query_json("sponsor", "statement", "--sponsor-key", "sponsor.key", "--by-stream", "--to-epoch", last_epoch)}
    # The new pay can apply to the two epochs after that of the command.
    max_raised, min_closed = (last_epoch - 2) * PAY + 2 * 100 * PAY, round(0.8 * elapsed_epochs * PAY)
    return (charges["raised"] > 1.01 * max_raised or charges["closed"] < min_closed,
            f"the commands began in epoch {int(elapsed_epochs) + 1}; epochs 1 to {last_epoch} cost {charges}, expected at most {max_raised} for raised and at least {min_closed} for closed")

run_scenario(run)
PYTHON
