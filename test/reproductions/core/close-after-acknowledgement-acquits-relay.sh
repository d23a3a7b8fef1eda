#!/bin/bash
# Expects that a relay which sends no batch to its WebSocket subscribers, half of its audience, is ejected within five epochs.
# A proxy before it closes each connection after the SubscribeAck. CONTROL=1 closes it just before.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import asyncio
import contextlib
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT = 20, 8, 1, 5
WEBSOCKET_PORT, PROXY_PORT, TYPE_SUBSCRIBE_ACK = 7201, 7202, 5

class WebSocketNetwork(Network):
    def write_config(self, name: str, **settings: str) -> None:
        if name.startswith("relay"):
            settings["browser_listen_address"] = self.get_address(name, WEBSOCKET_PORT)
        Network.write_config(self, name, **settings)

async def copy_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
    writer.close()

async def read_message(reader: asyncio.StreamReader) -> bytes:
    length = (await reader.readexactly(2))[1]
    if length >= 126:
        length = int.from_bytes(await reader.readexactly(2 if length == 126 else 8), "big")
    return await reader.readexactly(length)

def encode_message(payload: bytes) -> bytes:
    return (bytes([0x82, len(payload)]) if len(payload) < 126 else b"\x82\x7e" + len(payload).to_bytes(2, "big")) + payload

async def forward_handshake(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
        relay_reader, relay_writer = await asyncio.open_connection(f"127.0.2.{RELAY_ID}", WEBSOCKET_PORT)
        with contextlib.closing(relay_writer), contextlib.ExitStack() as cleanup:
            cleanup.callback(asyncio.create_task(copy_requests(reader, relay_writer)).cancel)
            writer.write(await relay_reader.readuntil(b"\r\n\r\n"))
            while (payload := await read_message(relay_reader))[0] != TYPE_SUBSCRIBE_ACK:
                writer.write(encode_message(payload))
            if not IS_CONTROL:  # Batches can follow the SubscribeAck in the same message.
                writer.write(encode_message(payload[:4 + int.from_bytes(payload[1:4], "big")]))

async def serve_proxy() -> None:
    await (await asyncio.start_server(forward_handshake, f"127.0.2.{RELAY_ID}", PROXY_PORT, backlog=1024)).serve_forever()

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = WebSocketNetwork
    network.build_tool()
    threading.Thread(target=lambda: asyncio.run(serve_proxy()), daemon=True).start()
    network.start_network(EPOCH_S, RELAY_COUNT)
    for relay_id in range(1, RELAY_COUNT + 1):
        address = network.get_address(f"relay{relay_id}", PROXY_PORT if relay_id == RELAY_ID else WEBSOCKET_PORT)
        network.run_owner_command(relay_id, "update", "--websocket-url", f"ws://{address}/")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=160000)
    network.start_process("publisher", "publish", "-key", "scores.key", "-rate", 170, "-size", 10, "scores", binary=network.tool)
    network.start_subscribers("scores", 160, sends_reports=True)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers-websocket", "subscribe", "-url", url, "-count", 160, "-reports", "-websocket", binary=network.tool)
    deadline = network.launch_network() + EPOCH_COUNT * EPOCH_S
    while (status := network.get_relay(RELAY_ID)["status"]) != "ejected" and time.time() < deadline:
        time.sleep(1)
    verdicts = [case["verdict"] for case in network.query_json("case", "list", "--closed", "--relay", RELAY_ID)]
    return status != "ejected", f"relay {RELAY_ID} is {status}, after the verdicts {verdicts}"

run_scenario(run)
PYTHON
