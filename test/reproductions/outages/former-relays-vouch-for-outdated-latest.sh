#!/usr/bin/env bash
# Expects that `subscribe --latest` prints the last confirmed message, or reports a gap, after a site with the issuer, the publisher and the stream's
# relays has lost the ledger, and a standby has confirmed a message at the substitutes. CONTROL=1 leaves the issuer connected.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import json, subprocess, time
from cluster import IS_CONTROL, Cluster, SetupError, run_scenario, wait_until

def run_partition(c: Cluster) -> tuple[bool, str]:
    def confirm_line(host: str, line: str) -> None:
        """Starts a publisher on host, and leaves it running."""
        publisher = c.spawn(host, ["publish", "price", "--json", "--publisher-key", "publisher.key"], bufsize=0,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        publisher.stdin.write(json.dumps({"payload": line}).encode() + b"\n")
        if "sequence" not in json.loads(publisher.stdout.readline()):
            raise SetupError(f"{line!r} was not confirmed")
    c.create_network("20s", relay_count=10)
    url = c.create_stream("price")
    former_relays = c.list_stream_relays("price")
    c.launch()
    confirm_line("publisher", "old")
    c.cut("ledger", c.ledgers, former_relays + ["publisher"] + c.issuers * (not IS_CONTROL), "reject")
    wait_until(lambda: time.sleep(0.5) or not set(former_relays) & set(c.list_stream_relays("price")), 120, "the substitutes")
    time.sleep(3)
    confirm_line("standby", "new")
    time.sleep(30)
    code, output, log = c.try_command("subscribe", url, "--token-file", "alice.token", "--latest", "--count", 1, host="subscriber")
    if output not in ("old", "new"):
        raise SetupError(f"--latest exited with {code}: {log}")
    return output == "old" and "gap" not in log, f"30 s after the confirmation of 'new', --latest printed {output!r} and exited with {code}; gap: {'gap' in log}"

run_scenario(run_partition)
END
