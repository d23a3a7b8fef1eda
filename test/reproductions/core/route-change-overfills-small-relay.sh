#!/bin/bash
# Expects that an issuer gives a relay at most 75% of its declared capacity, so that a relay which serves all of it keeps its pay.
# Relay 5 declares a capacity of 40, and the others the default. The stream has 600 billed subscribers. TRIGGER=update (default) raises its
# relay count from 5 to 6, and TRIGGER=maintenance takes relay 1 off it. SPARE_COUNT adds idle relays. CONTROL=1 changes no route.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, CAPACITY = 20, 40
IS_UPDATE = os.environ.get("TRIGGER", "update") == "update"

def run(network: Network) -> tuple[bool, str]:
    def count_subscriptions() -> int:
        return network.query_json("relay", "statistics", "-c", "relay5.toml")["subscription_count"]

    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=4)
    network.join_relay(5, capacity=CAPACITY)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)
    network.start_publisher("scores", messages_per_s=10)
    network.start_subscribers("scores", count=600, withholding_limit=800)
    wait_until(lambda: count_subscriptions() >= 0.75 * CAPACITY, 60, "the subscribers of relay 5")
    launch_time = network.launch_network()
    if IS_UPDATE and not IS_CONTROL:
        network.run_command("stream", "update", "scores", "--sponsor-key", "sponsor.key", "--relay-count", 6)
    sleep_until(launch_time + EPOCH_S)
    for index in range(IS_UPDATE * (not IS_CONTROL) + int(os.environ.get("SPARE_COUNT", 0))):
        network.join_relay(6 + index)
    if not IS_UPDATE and not IS_CONTROL:
        network.run_owner_command(1, "maintenance", "start")
    sleep_until(launch_time + 5.95 * EPOCH_S)
    print(network.run_command("stream", "show", "scores", "--sponsor-key", "sponsor.key"))
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 5))
    print(f"relay 5 has {count_subscriptions()} subscriptions, and the cases {network.list_cases(5)}")
    rows = [row for epoch, row in network.get_earnings(5).items() if epoch > 1]
    withheld, pay = (sum(row[field] for row in rows) for field in ("withheld", "pay"))
    return withheld > pay / 100, f"receipts withheld {withheld} of relay 5's pay of {pay} in epochs 2 to 5"

run_scenario(run)
PYTHON
