#!/usr/bin/env bash
# Expects that a wildcard which resumes from its cursor file gets a confirmed message, or a gap, if a name that it followed has had two further
# streams. The first process sees the name's closure. CONTROL=1 stops it before the closure.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, SetupError, Subscriber, run_scenario, wait_until

def run_resumption(c):
    def publish_line(name, line):
        if c.publish("publisher", name, [line]):
            raise SetupError(f"{line!r} was not confirmed")
    c.create_network("20s")
    for name in ("s/other", "s/match"):
        c.create_stream(name)
    url = c.run_command("stream", "url", "s/*", "--sponsor-key", "sponsor.key")
    first = Subscriber(c, "subscriber", url, "--cursor-file", "cursors.json", name="first")
    time.sleep(2)
    publish_line("s/match", "one")
    wait_until(lambda: "one" in first.list_payloads(), 20, "the first message")
    if IS_CONTROL:
        first.stop()
    c.run_command("stream", "close", "s/match", "--sponsor-key", "sponsor.key")
    if not IS_CONTROL:
        wait_until(lambda: "the stream is closed" in first.read_log(), 60, "the report of the closure")
        first.stop()
    c.create_stream("s/match")
    publish_line("s/match", "two")
    c.run_command("stream", "close", "s/match", "--sponsor-key", "sponsor.key")
    c.create_stream("s/match")
    publish_line("s/match", "three")
    second = Subscriber(c, "subscriber", url, "--cursor-file", "cursors.json", name="second")
    wait_until(lambda: "three" in second.list_payloads(), 60, "the third message")
    exit_code, payloads, gaps = second.stop(), first.list_payloads() + second.list_payloads(), first.list_gaps() + second.list_gaps()
    return "two" not in payloads and not gaps, f"of the confirmed messages one, two and three, the subscriber got {payloads} and {len(gaps)} gaps, and exited with {exit_code}"

run_scenario(run_resumption)
END
