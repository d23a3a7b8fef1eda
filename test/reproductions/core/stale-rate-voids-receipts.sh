#!/bin/bash
# Expects that billed receipts burn the pay of a relay that serves auditors and drops 20% of all its other deliveries, also
# when the publisher of a busier stream on that relay has exited normally. CONTROL=1 never publishes to that stream.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20
RELAY_COUNT = 8
DROPPER_ID = 3
CHECKED_EPOCHS = [4, 5, 6]

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.kill_daemons(f"relay{DROPPER_ID}")
    dropper = network.start_process("dropper", "drop", "-key", f"relay{DROPPER_ID}.key", "-address", network.get_address(f"relay{DROPPER_ID}", 7200),
                                    "-percent", 20, "-serve-auditors", binary=network.tool)
    for name in ("quotes", "match"):
        network.create_stream(name, relay_count=RELAY_COUNT, pay_per_epoch=80000)
    network.start_publisher("quotes", messages_per_s=50)
    launched_at = network.launch_network()
    for name in ("quotes", "match"):
        network.start_subscribers(name, 160, withholding_limit=50000)
    time.sleep(3)
    if not IS_CONTROL:
        publisher = network.start_process("publisher-match", "publish", "match", "--publisher-key", "match.key")
        for _ in range(120):
            publisher.stdin.write(b"line\n" * 300)
            time.sleep(0.05)
        publisher.stdin.close()
        if publisher.wait(60) != 0:
            raise SetupError(f"publish exited with {publisher.returncode}")

    sleep_until(launched_at + (CHECKED_EPOCHS[0] - 1.2) * EPOCH_S)
    dropper.send_signal(signal.SIGUSR1)
    sleep_until(launched_at + (CHECKED_EPOCHS[-1] + 1.2) * EPOCH_S)
    print(network.run_command("relay", "quality", "--relay-id", DROPPER_ID))
    earnings = network.get_earnings(DROPPER_ID)
    pay, withheld = (sum(earnings[epoch][column] for epoch in CHECKED_EPOCHS) for column in ("pay", "withheld"))
    return withheld < pay / 10, f"receipts withheld {withheld} of the dropper's pay of {pay} in epochs {CHECKED_EPOCHS}"

run_scenario(run)
PYTHON
