#!/usr/bin/env bash
# Expects that a running wildcard gets a confirmed message, a gap or an error for a stream that is created, used for 20 s and closed while the
# issuer is cut off from the ledger. CONTROL=1 leaves the partition out.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, SetupError, Subscriber, run_scenario, wait_until

def run_partition(c):
    def publish_line(name, line):
        if c.publish("publisher", name, [line]):
            raise SetupError(f"{line!r} was not confirmed")
    c.create_network("600s")
    c.create_stream("s/other")
    c.launch()
    subscriber = Subscriber(c, "subscriber", c.run_command("stream", "url", "s/*", "--sponsor-key", "sponsor.key"))
    if not IS_CONTROL:
        c.cut("issuer", c.ledgers, c.issuers, "reject")
    c.create_stream("s/match")
    publish_line("s/match", "result")
    time.sleep(20)
    c.run_command("stream", "close", "s/match", "--sponsor-key", "sponsor.key")
    c.heal("issuer")
    time.sleep(30)
    publish_line("s/other", "last")
    wait_until(lambda: "last" in subscriber.list_payloads(), 30, "the last message")
    exit_code, log = subscriber.stop(), subscriber.read_log()
    is_reported = exit_code != 0 or "s/match" in log or "s/*" in log
    return "result" not in subscriber.list_payloads() and not is_reported, f"the subscriber got {subscriber.list_payloads()}, and exited with {exit_code}; its log: {' '.join(log.split())}"

run_scenario(run_partition)
END
