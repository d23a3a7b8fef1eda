#!/bin/bash
# Expects that an account's two concurrent subscriptions to a stream of five relays have different primaries.
# The second one has been restarted four times. CONTROL=1 does not restart it.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

def run(network: Network) -> tuple[bool, str]:
    def start_subscriber(name: str) -> subprocess.Popen[bytes]:
        process = network.start_process(name, "subscribe", url, "--token-file", "alice.token")
        wait_until(lambda: "line" in open(network.get_path(f"{name}.log")).read().splitlines(), 30, f"a message at {name}")
        return process

    def count_subscriptions() -> list[int]:
        return [network.query_json("relay", "statistics", "-c", f"relay{relay_id}.toml")["subscription_count"] for relay_id in range(1, 6)]

    network.start_network(epoch_s=60, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5000)
    network.start_publisher("scores", messages_per_s=10)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.write_file("alice.token", network.run_command("sponsor", "token", "--token-secret", "token.secret", "alice", "scores"))
    start_subscriber("first")
    for index in range(0 if IS_CONTROL else 4):
        process = start_subscriber(f"closed{index}")
        process.terminate()
        process.wait()
    start_subscriber("second")
    wait_until(lambda: sum(count_subscriptions()) == 2, 60, "the closure of idle backups")
    counts = count_subscriptions()
    return max(counts) > 1, f"the relays have {counts} subscriptions"

run_scenario(run)
PYTHON
