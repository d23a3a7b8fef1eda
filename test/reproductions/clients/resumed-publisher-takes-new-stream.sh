#!/usr/bin/env bash
# Expects that a stream belongs to the publisher that started last. Two programs call publisher.Open without StreamNames. The first
# is paused, its standby starts, and the sponsor creates a second stream. The first then resumes. With CONTROL=1 the second stream
# exists before the pause. FAULT=partition cuts the first off instead of pausing it. The working directory supplies the library.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS = range(7404, 7410)
SOURCE = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// main publishes and flushes one message for each stream name on standard input, and prints the error.
func main() {
	ctx, ledger := context.Background(), requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("devnet/genesis.json"))}))
	opened := requireValue(publisher.Open(ctx, publisher.Config{Ledger: ledger, Key: requireValue(client.LoadKey("devnet/publisher.key"))}))
	defer opened.Close()
	for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
		_, err := opened.Publish(ctx, requireValue(opened.FindStream(scanner.Text())), []byte("message"))
		if err == nil {
			err = opened.Flush(ctx)
		}
		fmt.Println(err)
	}
}
"""

def build_program(directory: str) -> str:
    path = os.path.join(directory, "publish_all")
    with open(path + ".go", "w") as source_file:
        source_file.write(SOURCE)
    subprocess.run(["go", "build", "-o", path, path + ".go"], check=True)
    return path

def publish_message(publisher: Process, stream_name: str) -> str | None:
    """Returns the error of Publish or Flush."""
    print(stream_name, file=publisher.popen.stdin, flush=True)
    if not (result := publisher.popen.stdout.readline().strip()):
        raise SetupError("the publisher has exited: " + publisher.read_log())
    return None if result == "<nil>" else result

def require_confirmation(publisher: Process, stream_name: str) -> None:
    if error := publish_message(publisher, stream_name):
        raise SetupError("stream %s: %s" % (stream_name, error))

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    program, options = build_program(cluster.directory), dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.create_stream("football")
    if IS_CONTROL:
        cluster.create_stream("tennis")
    first = Process(cluster, "first", [program], **options)
    require_confirmation(first, "football")
    if os.environ.get("FAULT") == "partition":
        cluster.block_connections(first.group_id, [*LEDGER_PORTS, *get_relay_ports(*cluster.relays)])
    else:
        first.send_signal(signal.SIGSTOP)
    time.sleep(10)
    standby = Process(cluster, "standby", [program], **options)
    require_confirmation(standby, "football")
    cluster.create_stream("tennis")
    time.sleep(10)
    require_confirmation(standby, "tennis")
    cluster.unblock_all()
    first.send_signal(signal.SIGCONT)
    time.sleep(20)
    print("first publisher, football:", publish_message(first, "football"))
    error = publish_message(standby, "tennis")
    return error is not None, "the standby's result on the second stream: %s" % (error or "confirmed")

run_scenario(check_promise)
PYTHON
