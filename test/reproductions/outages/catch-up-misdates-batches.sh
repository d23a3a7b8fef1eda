#!/usr/bin/env bash
# Expects that a subscriber gets every confirmed message, with its true time, when a network starts again after DOWNTIME_HOURS and the
# ledger starts last. Every clock is right: the downtime is a common offset of all restarted processes. CONTROL=1 starts the ledger first.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import json, os, signal, subprocess, time
from datetime import datetime
from clocks import enable_clock_offsets
from cluster import IS_CONTROL, SetupError, Subscriber, run_scenario, wait_until

DOWNTIME_S, MESSAGES_PER_S = int(os.environ.get("DOWNTIME_HOURS", 12)) * 3600, 50

def run_restart(c):
    offsets_s, sent_times = enable_clock_offsets(c), []
    c.create_network("600s")
    url = c.create_stream("quotes")
    c.launch()
    if c.publish("publisher", "quotes", ["first"], "--data-directory", "publisher.data"):
        raise SetupError("the first publish command failed")
    time.sleep(5)
    for host in c.ledgers + c.relays + c.issuers:
        c.stop(host, signal.SIGTERM)
    offsets_s[None] = DOWNTIME_S
    c.write_file("alice.token", c.run_command("sponsor", "token", "alice", "*", "--token-secret", "token.secret"))
    for host in c.relays + c.issuers + c.ledgers * IS_CONTROL:
        c.start(host)
    time.sleep(20 if IS_CONTROL else 3)
    publisher = c.spawn("publisher", ["publish", "quotes", "--json", "--publisher-key", "publisher.key", "--data-directory", "publisher.data"], bufsize=0,
                        stdin=subprocess.PIPE, stdout=open(c.get_path("results"), "wb"), stderr=open(c.get_path("publisher.log"), "wb"))
    subscriber = Subscriber(c, "subscriber", url)
    time.sleep(8)
    def publish_for(duration_s):
        for _ in range(duration_s * MESSAGES_PER_S):
            sent_times.append(str(time.time() + DOWNTIME_S))
            publisher.stdin.write(json.dumps({"payload": sent_times[-1]}).encode() + b"\n")
            time.sleep(1 / MESSAGES_PER_S)
    publish_for(3)
    for host in c.ledgers * (not IS_CONTROL):
        c.start(host)
    publish_for(25)
    publisher.stdin.close()
    if publisher.wait(60):
        raise SetupError("the publisher did not confirm all messages")
    closed_at = time.time()
    wait_until(lambda: sent_times[-1] in subscriber.list_payloads(), 150)
    messages = subscriber.list_messages()
    missing_count = len(set(sent_times) - {message["payload"] for message in messages})
    errors_s = [float(message["payload"]) - datetime.fromisoformat(message["published_at"].replace("Z", "+00:00")).timestamp() for message in messages]
    misdated_count = sum(abs(error_s) > 30 for error_s in errors_s)
    return missing_count + misdated_count > 0, (
        f"{missing_count} of {len(sent_times)} confirmed messages had not arrived {time.time() - closed_at:.0f} s after the publisher's exit; {misdated_count} others "
        f"have a published_at up to {max(errors_s, default=0):.0f} s early; {sum('cannot decrypt' in gap for gap in subscriber.list_gaps())} gaps say 'cannot decrypt'")

run_scenario(run_restart)
END
