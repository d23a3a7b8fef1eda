#!/bin/bash
# Expects that every subscriber continues after one of five relays crashes. The bandwidth_mbit of each relay covers 10 feeds. Stream scores
# has 10 subscribers, and stream video has 25 with --live-backup. Before the crash, 30 more subscribers of scores have come and gone.
# CONTROL=1 leaves those out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

MESSAGES_PER_S, OUTAGE_S = 80, 40
PAYLOAD_SIZES = {"scores": 1150, "video": 1000}
SUBSCRIBER_COUNTS = {"scores": 10, "video": 25}
# This factor brings a relay's mean rate, which has a time constant of 60 s, to its final value in WARM_UP_S.
WARM_UP_S, WARM_UP_FACTOR = 17, 4

def run(network: Network) -> tuple[bool, str]:
    def publish_lines(stream: str) -> None:
        publisher = network.start_process(f"publisher-{stream}", "publish", stream, "--publisher-key", f"{stream}.key")
        start_time = time.time()
        try:
            for index in range(1 << 30):
                sleep_until(start_time + index / MESSAGES_PER_S)
                publisher.stdin.write(b"x" * PAYLOAD_SIZES[stream] * (WARM_UP_FACTOR if index < WARM_UP_S * MESSAGES_PER_S else 1) + b"\n")
        except BrokenPipeError:
            pass

    def list_stalled_subscribers(duration_s: float) -> list[str]:
        sizes = {name: os.path.getsize(network.get_path(f"{name}.log")) for name in subscribers}
        time.sleep(duration_s)
        return [name for name in subscribers if os.path.getsize(network.get_path(f"{name}.log")) - sizes[name] < 10 * PAYLOAD_SIZES["video"]]

    def count_feeds(first_relay_id: int = 1) -> list[int]:
        counts = [network.query_json("relay", "statistics", "-c", f"relay{relay_id}.toml")["subscription_count"] for relay_id in range(first_relay_id, 6)]
        print(f"feeds of relays {first_relay_id} to 5: {counts}", flush=True)
        return counts

    network.build_tool()
    network.environment["STREAMJURY_BANDWIDTH_MBIT"] = "8"
    network.start_network(epoch_s=600, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5000)
    network.create_stream("video", relay_count=5, pay_per_epoch=20000)
    # The issuer spreads one account's subscriptions evenly over the relays.
    network.write_file("alice.token", network.run_command("sponsor", "token", "--token-secret", "token.secret", "alice", "*"))
    subscribers = []
    for stream, count in SUBSCRIBER_COUNTS.items():
        threading.Thread(target=publish_lines, args=[stream], daemon=True).start()
        url = network.run_command("stream", "url", stream, "--sponsor-key", "sponsor.key")
        for name in [f"{stream}{index}" for index in range(count)]:
            network.start_process(name, "subscribe", url, "--token-file", "alice.token", *(["--live-backup"] if stream == "video" else []))
            subscribers.append(name)
    time.sleep(5)
    if not IS_CONTROL:
        network.start_subscribers("scores", count=30)
    time.sleep(45)  # Subscriptions leave their limited tickets, which the relay spares, after 2,040 batches.
    count_feeds()
    if not IS_CONTROL:
        network.kill_daemons("subscribers-scores")
    time.sleep(30)
    if stalled := list_stalled_subscribers(5):
        raise SetupError(f"{stalled} were stalled before the crash")
    count_feeds()
    network.kill_daemons("relay1")
    time.sleep(3)
    stalled = list_stalled_subscribers(OUTAGE_S)
    second_feed_count = sum(count_feeds(2)) - len(subscribers) + len(stalled)
    return bool(stalled), f"subscribers {stalled} received nothing for {OUTAGE_S} s after the crash of one relay, while the others had {second_feed_count} second feeds"

run_scenario(run)
PYTHON
