#!/usr/bin/env bash
# Expects that --latest starts with the latest retained message. Each of four streams gets the line "old". One relay stops, each
# stream gets the confirmed line "new", and the relay starts again. Five subscribers of each stream then start with --latest.
# With CONTROL=1 the relay keeps running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def publish_line(cluster: Cluster, names: Iterable[str], line: str) -> None:
    publishers = [cluster.start_publisher(name) for name in names]
    for publisher in publishers:
        publisher.write_lines([line])
        publisher.popen.stdin.close()
    if any(publisher.wait_for_exit(60) != 0 for publisher in publishers):
        raise SetupError("line %r was not confirmed" % line)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    urls = {name: cluster.create_stream(name) for name in ["price-%d" % index for index in range(4)]}
    publish_line(cluster, urls, "old")
    if not IS_CONTROL:
        cluster.relays[1].stop()
    publish_line(cluster, urls, "new")
    if not IS_CONTROL:
        cluster.start_relay(1)
        cluster.wait_for_ready(9501)
    time.sleep(2)
    subscribers = [cluster.start_subscriber(url, "--latest") for url in urls.values() for _ in range(5)]
    wait_until(lambda: all(subscriber.messages for subscriber in subscribers), 30, "the first message of every subscriber")
    first_payloads = [subscriber.list_payloads()[0] for subscriber in subscribers]
    return "old" in first_payloads, "%d of %d subscribers started with the outdated line" % (first_payloads.count("old"), len(subscribers))

run_scenario(check_promise)
PYTHON
