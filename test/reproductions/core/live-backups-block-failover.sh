#!/bin/bash
# Expects that every subscriber continues after one of five relays crashes. Each relay declares a capacity of 20, and the issuer admits
# 70 subscribers, of which half use --live-backup. The four other relays have room for 80. CONTROL=1 leaves that option out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

CAPACITY, SUBSCRIBER_COUNT, OUTAGE_S = 20, 70, int(os.environ.get("OUTAGE_S", 40))

def run(network: Network) -> tuple[bool, str]:
    def count_messages() -> list[int]:
        return [open(network.get_path(f"subscriber{index}.log")).read().splitlines().count("line") for index in range(SUBSCRIBER_COUNT)]

    network.start_network(epoch_s=600, relay_count=5, capacity=CAPACITY)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5000)
    network.launch_network()
    network.start_publisher("scores", messages_per_s=10)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    for index in range(SUBSCRIBER_COUNT):
        network.write_file(f"{index}.token", network.run_command("sponsor", "token", "--token-secret", "token.secret", f"account{index}", "scores"))
        options = ["--live-backup"] if index % 2 and not IS_CONTROL else []
        network.start_process(f"subscriber{index}", "subscribe", url, "--token-file", f"{index}.token", *options)
    wait_until(lambda: min(count_messages()) > 100, 60, "messages at every subscriber")
    network.kill_daemons("relay1")
    time.sleep(1)
    counts_at_crash = count_messages()
    for elapsed_s in range(10, OUTAGE_S + 1, 10):
        time.sleep(10)
        stalled = [index for index, count in enumerate(count_messages()) if count == counts_at_crash[index]]
        print(f"{elapsed_s} s: stalled subscribers {stalled}", flush=True)
    return bool(stalled), f"{len(stalled)} of {SUBSCRIBER_COUNT} subscribers received nothing for {OUTAGE_S} s after the crash of one relay"

run_scenario(run)
PYTHON
