#!/bin/bash
# Expects that a confirmed message reaches every connected subscriber, or that a gap covers its sequence number.
# A partition leaves relay 1, a subscriber and a publisher on the minority side. A second publisher starts on the majority
# side just as the first claims its generation. Each of several streams tries a slightly different offset.
# CONTROL=1 starts the second publisher 1 s later. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import re
import statistics
from concurrent.futures import ThreadPoolExecutor
from court_network import *

MINORITY_GROUP_ID = 5001
STREAMS_PER_ROUND = 6
PARTITION_RULES = f"""table ip partition {{ chain output {{ type filter hook output priority 0;
  meta skgid {MINORITY_GROUP_ID} ip daddr 127.0.2.2-127.0.2.5 tcp dport 7200 reject with tcp reset;
  meta skgid != {MINORITY_GROUP_ID} ip daddr 127.0.2.1 tcp dport 7200 reject with tcp reset; }}; }}"""

def run(network: Network) -> tuple[bool, str]:
    def read_log(name: str) -> str:
        with open(network.get_path(f"{name}.log")) as log:
            return log.read()

    def get_sequences(name: str) -> dict[str, int]:
        messages = [json.loads(line) for line in read_log(name).splitlines() if line.startswith('{"sequence"')]
        return {message["payload"]: message["sequence"] for message in messages}

    def start_publisher(stream: str, role: str, line_count: int, group_id: int | None = None) -> subprocess.Popen[bytes]:
        publisher = network.start_process(f"{stream}-{role}", "publish", stream, "--publisher-key", f"{stream}.key", group_id=group_id)
        publisher.stdin.write("".join(f"{role}{index}\n" for index in range(line_count)).encode())
        return publisher

    def publish_lines(stream: str, role: str, line_count: int) -> None:
        publisher = start_publisher(stream, role, line_count)
        publisher.stdin.close()
        if publisher.wait(60) != 0:
            raise SetupError(f"publisher {role} of {stream} exited with {publisher.returncode}")

    def run_publishers(stream: str, offset_s: float) -> None:
        publisher = start_publisher(stream, "minority", 5, MINORITY_GROUP_ID)
        time.sleep(offset_s)
        publish_lines(stream, "confirmed", 3)
        wait_until(lambda: "minority4" in get_sequences(f"{stream}-subscriber"), 40, f"the minority's messages of {stream}")
        publisher.kill()

    network.start_network(epoch_s=20, relay_count=5, has_sentinel=False)
    network.kill_daemons("relay1")
    network.start_process("relay1", "relay", "run", "-c", "relay1.toml", group_id=MINORITY_GROUP_ID)
    network.write_file("alice.token", network.run_command("sponsor", "token", "alice", "*", "--token-secret", "token.secret"))
    offset_s = 6.0 if IS_CONTROL else 5.0
    for round_index in range(1 if IS_CONTROL else 4):
        streams = [f"scores{round_index}-{index}" for index in range(STREAMS_PER_ROUND)]
        for stream in streams:
            network.create_stream(stream, relay_count=5, pay_per_epoch=1000)
            url = network.run_command("stream", "url", stream, "--sponsor-key", "sponsor.key")
            for role, group_id in (("subscriber", MINORITY_GROUP_ID), ("witness", None)):
                network.start_process(f"{stream}-{role}", "subscribe", url, "--token-file", "alice.token", "--json", group_id=group_id)
                wait_until(lambda: "subscribed" in read_log(f"{stream}-{role}"), 30, f"the {role} of {stream}")
            publish_lines(stream, "first", 1)
            wait_until(lambda: get_sequences(f"{stream}-subscriber"), 30, f"the first message of {stream}")

        subprocess.run(["nft", PARTITION_RULES], check=True)
        with ThreadPoolExecutor(STREAMS_PER_ROUND) as pool:
            list(pool.map(run_publishers, streams, [offset_s + 0.03 * (index - 2.5) for index in range(STREAMS_PER_ROUND)]))
        wait_until(lambda: all("confirmed2" in get_sequences(f"{stream}-witness") for stream in streams), 40, "the confirmed messages")
        subprocess.run(["nft", "delete table ip partition"], check=True)
        time.sleep(3)

        differences_s = []
        for stream in streams:
            publish_lines(stream, "last", 1)
            wait_until(lambda: "last0" in get_sequences(f"{stream}-subscriber"), 40, f"the last message of {stream}")
            received, sequence = get_sequences(f"{stream}-subscriber"), get_sequences(f"{stream}-witness")["confirmed0"]
            gaps = [tuple(map(int, gap)) for gap in re.findall(r"after sequence (\d+) through (\d+)", read_log(f"{stream}-subscriber"))]
            if "confirmed0" not in received and not any(after < sequence <= through for after, through in gaps):
                return True, f"message confirmed0 has sequence {sequence}, but the subscriber received {received}, with the gaps {gaps}"
            differences_s.append(((received["minority0"] >> 26) - (sequence >> 26)) / 16)  # A generation is 1/16 s, and 2^26 numbers.
        print("differences of the generations in seconds:", differences_s)
        offset_s += statistics.median(differences_s)
    return False, "each confirmed message was delivered or covered by a gap"

run_scenario(run)
PYTHON
