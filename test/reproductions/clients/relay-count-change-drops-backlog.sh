#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when its stream gets more relays, and loses none of them.
# Each of three streams has one subscriber, which reads a burst of 45 MB at 0.1 MB/s for a minute, and then without a limit.
# Meanwhile relay_count rises from 5 to 7. CONTROL=1 leaves that out. A ticket_lifetime of 20 s only shortens the run.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 4500

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=7, sponsor_flags=["--ticket-lifetime", "20s"])
    names = ["scores-%d" % index for index in range(3)]
    subscribers = [cluster.start_subscriber(cluster.create_stream(name), byte_rate=100000).wait_for_start() for name in names]
    for name in names:
        cluster.publish_lines(name, ["line-%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT)])
    time.sleep(20)  # The relays without a reader now evict the start of the burst.
    for name in [] if IS_CONTROL else names:
        cluster.run_command("stream", "update", name, "--relay-count", 7)
    time.sleep(45)
    for name in [] if IS_CONTROL else names:
        if json.loads(cluster.run_command("stream", "show", name, "--json"))["serving_relay_count"] != 7:
            raise SetupError("stream %s does not have 7 serving relays" % name)
    for subscriber in subscribers:
        subscriber.byte_rate = None
    wait_until(lambda: all(subscriber.list_payloads()[-1] == "line-%d" % (LINE_COUNT - 1) for subscriber in subscribers), 90, "the last line")
    for subscriber in subscribers:
        log_message("first relay", subscriber.messages[0].relay_id, subscriber.list_gaps())
    counts = [len(subscriber.messages) for subscriber in subscribers]
    return min(counts) < LINE_COUNT, "the subscribers got %s of %d confirmed lines" % (counts, LINE_COUNT)

run_scenario(check_promise)
PYTHON
