#!/bin/bash
# Expects that receipts burn pay of a relay that serves auditors and omits 10% of its billed subscribers' batches. Once an epoch a publish
# command sends for a little over a twentieth of an epoch, and exits. CONTROL=1 sends the same lines through one command.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCHS, RUN_S = 30, 6, 1, [2, 3], 1.9

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    name = f"relay{RELAY_ID}"
    network.kill_daemons(name)
    dropper = network.start_process(name, "drop", "-key", f"{name}.key", "-address", network.get_address(name, 7200), "-percent", 10,
                                    "-serve-auditors", binary=network.tool)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    network.start_subscribers("scores", 180, withholding_limit=50000)
    launched_at, publisher = network.launch_network(), None
    for epoch in range(1, EPOCHS[-1] + 2):
        sleep_until(launched_at + (epoch - 0.5) * EPOCH_S)
        dropper.send_signal(signal.SIGUSR1)
        publisher = publisher or network.start_process("publisher", "publish", "scores", "--publisher-key", "scores.key")
        deadline, line_count = time.time() + RUN_S, 0
        while time.time() < deadline:
            publisher.stdin.write(b"line\n" * 4)
            line_count += 4
            time.sleep(0.005)
        if not IS_CONTROL:
            publisher.stdin.close()
            if publisher.wait(60) != 0:
                raise SetupError(f"publish exited with {publisher.returncode}")
            publisher = None
        stream = network.query_json("stream", "show", "scores", "--sponsor-key", "sponsor.key")
        print(f"epoch {epoch}: {line_count} messages;", {key: value for key, value in stream.items() if "messages" in key})
    sleep_until(launched_at + (EPOCHS[-1] + 1.1) * EPOCH_S)  # Claims follow the settlement by 3T/4.
    print(network.run_command("relay", "quality", "--relay-id", RELAY_ID))
    withheld = [network.get_earnings(RELAY_ID)[epoch]["withheld"] for epoch in EPOCHS]
    return max(withheld) < EPOCH_S * 100, f"receipts burned {withheld} of relay {RELAY_ID}'s pay of {EPOCH_S * 1000} in epochs {EPOCHS}"

run_scenario(run)
PYTHON
