#!/usr/bin/env bash
# Expects that `subscribe --latest` prints the last confirmed message, or reports a gap, after the issuer and a stream's relays have lost the
# ledger, and the stream has moved to substitutes. The publisher and the subscriber reach every host. CONTROL=1 leaves the issuer connected.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import json, subprocess, time
from cluster import IS_CONTROL, SetupError, run_scenario, wait_until

def run_partition(c):
    c.create_network("20s", relay_count=10)
    url = c.create_stream("price")
    former_relays = c.list_stream_relays("price")
    publisher = c.spawn("publisher", ["publish", "price", "--json", "--publisher-key", "publisher.key"], bufsize=0,
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    def publish_line(line):
        publisher.stdin.write(json.dumps({"payload": line}).encode() + b"\n")
        if "sequence" not in json.loads(publisher.stdout.readline()):
            raise SetupError(f"{line!r} was not confirmed")
    c.launch()
    publish_line("old")
    c.cut("ledger", c.ledgers, former_relays + c.issuers * (not IS_CONTROL), "reject")
    wait_until(lambda: time.sleep(0.5) or not set(former_relays) & set(c.list_stream_relays("price")), 60, "the substitutes")
    time.sleep(3)
    publish_line("new")
    results = []
    for delay_s in (1, 30):
        time.sleep(delay_s)
        code, output, log = c.try_command("subscribe", url, "--token-file", "alice.token", "--latest", "--count", 1, host="subscriber")
        results.append((output, code, "gap" in log))
    return any(output != "new" and not has_gap for output, _, has_gap in results), f"1 s and 31 s after the confirmation of 'new', --latest gave (output, exit code, gap) {results}"

run_scenario(run_partition)
END
