"""Forwards redirected TCP connections to their original destination, with the round-trip time in seconds of its argument."""
import asyncio
import socket
import struct
import sys
import time

PORT, SO_ORIGINAL_DST, ROUND_TRIP_S = 7299, 80, float(sys.argv[1])


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while True:
            due_at, chunk = await chunks.get()
            await asyncio.sleep(due_at - time.monotonic())
            if not chunk:
                return writer.close()
            writer.write(chunk)

    writing = asyncio.create_task(write_chunks())
    try:
        while chunk := await reader.read(65536):
            chunks.put_nowait((time.monotonic() + ROUND_TRIP_S / 2, chunk))
    except OSError:
        pass
    chunks.put_nowait((time.monotonic() + ROUND_TRIP_S / 2, b""))
    await writing


async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    port, host = struct.unpack("!2xH4s8x", writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
    await asyncio.sleep(ROUND_TRIP_S)  # The TCP handshake.
    try:
        target_reader, target_writer = await asyncio.open_connection(socket.inet_ntoa(host), port)
    except OSError:
        return writer.close()
    await asyncio.gather(copy_with_delay(reader, target_writer), copy_with_delay(target_reader, writer))


async def serve_connections() -> None:
    await (await asyncio.start_server(forward_connection, "127.0.0.1", PORT)).serve_forever()


asyncio.run(serve_connections())
