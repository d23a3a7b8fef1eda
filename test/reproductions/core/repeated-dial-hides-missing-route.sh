#!/bin/bash
# Expects that a sentinel withholds nothing from an honest relay to which its audit proxy has no route. The proxy answers each request
# for relay 1 with "network unreachable" after REPLY_DELAY_S, well within a sample's timeout. CONTROL=1 answers at once.
# JURORS_USE_PROXY=1 gives the relays that proxy too.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import asyncio
import contextlib
import socket
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, FULL_PAY_PER_EPOCH = int(os.environ.get("EPOCH_S", 20)), 8, 1, int(os.environ.get("EPOCH_COUNT", 4)), 20000
REPLY_DELAY_S = 0 if IS_CONTROL else float(os.environ.get("REPLY_DELAY_S", 2))
PROXY_USERS = ("sponsor", "relay") if os.environ.get("JURORS_USE_PROXY") == "1" else ("sponsor",)
SUCCEEDED, NETWORK_UNREACHABLE = 0, 3

class ProxiedNetwork(Network):
    def write_config(self, name: str, **settings: str) -> None:
        if name.startswith(PROXY_USERS):
            settings["audit_proxy"] = "socks5://127.0.0.1:1080"
        Network.write_config(self, name, **settings)

async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()

async def handle_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        await reader.readexactly((await reader.readexactly(2))[1])
        writer.write(bytes([5, 0]))
        request = await reader.readexactly(10)
        host, port = socket.inet_ntoa(request[4:8]), int.from_bytes(request[8:], "big")
        if host == f"127.0.2.{RELAY_ID}":
            await asyncio.sleep(REPLY_DELAY_S)
            writer.write(bytes([5, NETWORK_UNREACHABLE, 0, 1]) + bytes(6))
            return
        relay_reader, relay_writer = await asyncio.open_connection(host, port)
        writer.write(bytes([5, SUCCEEDED, 0, 1]) + bytes(6))
        await asyncio.gather(copy_bytes(reader, relay_writer), copy_bytes(relay_reader, writer))

async def serve_proxy() -> None:
    await (await asyncio.start_server(handle_request, "127.0.0.1", 1080)).serve_forever()

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = ProxiedNetwork
    network.build_tool()
    threading.Thread(target=asyncio.run, args=[serve_proxy()], daemon=True).start()
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.run_command("stream", "update", "scores", "--deadline-ms", os.environ.get("DEADLINE_MS", 5000), "--sponsor-key", "sponsor.key")
    network.start_publisher("scores", 200)
    network.start_subscribers("scores", 320, sends_reports=True)
    deadline = network.launch_network() + (EPOCH_COUNT + 0.2) * EPOCH_S
    while (status := network.get_relay(RELAY_ID)["status"]) != "ejected" and time.time() < deadline:
        time.sleep(0.5)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    withheld_pay = sum(row["withheld"] for row in network.get_earnings(RELAY_ID).values())
    return status == "ejected" or withheld_pay > 0, f"relay {RELAY_ID} is {status}, and {withheld_pay} of its pay was withheld"

run_scenario(run)
PYTHON
