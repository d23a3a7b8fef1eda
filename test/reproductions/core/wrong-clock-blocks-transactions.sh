#!/bin/bash
# Expects that a ledger with a connected majority accepts transactions although one host's clock is wrong.
# Node 2's clock is OFFSET_S (default 60) ahead, and node 3 is killed. CONTROL=1 leaves the clock correct. Needs x86-64.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import ctypes
import struct

from court_network import *

OFFSET_S = 0 if IS_CONTROL else int(os.environ.get("OFFSET_S", 60))
PTRACE_TRACEME, PTRACE_DETACH, AT_SYSINFO_EHDR = 0, 17, 33

def start_with_clock_offset(network: Network, name: str) -> None:
    """Replaces clock_gettime in the new process's vDSO. The program file and the host's clock stay unchanged."""
    libc = ctypes.CDLL(None)
    libc.getauxval.restype = ctypes.c_ulong
    function_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - libc.getauxval(AT_SYSINFO_EHDR)
    with open(network.get_path(f"{name}.log"), "ab") as log:
        process = subprocess.Popen([BINARY, "ledger", "run", "-c", f"{name}.toml"], cwd=network.directory, env=network.environment,
                                   stdout=log, stderr=log, preexec_fn=lambda: libc.ptrace(PTRACE_TRACEME, 0, 0, 0))
    network.processes.append(process)
    network.daemons[name] = process
    os.waitpid(process.pid, 0)
    with open(f"/proc/{process.pid}/auxv", "rb") as auxiliary_vector, open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(dict(struct.iter_unpack("QQ", auxiliary_vector.read()))[AT_SYSINFO_EHDR] + function_offset)
        # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], OFFSET_S; end: ret
        memory.write(bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", OFFSET_S) + b"\xc3")
    libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=20, relay_count=3, has_sentinel=False)
    network.create_stream("quotes", relay_count=3, pay_per_epoch=3000)
    network.launch_network()
    network.kill_daemons("ledger2")
    start_with_clock_offset(network, "ledger2")
    network.wait_until_ready("ledger2")
    top_up = ("stream", "top-up", "quotes", 1000, "--sponsor-key", "sponsor.key")
    network.run_command(*top_up)

    network.kill_daemons("ledger3")
    # Once a negative offset has passed, the ledger's time advances again.
    time.sleep(10 + max(0, -OFFSET_S))
    network.run_command("account", "transfer", "--from", "admin.key", "--to", network.keys["owner"], "--amount", 1)
    print(network.run_command("ledger", "status"))
    first_status = network.query_json("status")
    result = subprocess.run([BINARY, *map(str, top_up)], cwd=network.directory, env=network.environment, capture_output=True, text=True)
    print(result.stderr)
    epoch_count = network.query_json("status")["epoch"] - first_status["epoch"]
    if result.returncode not in (0, 5):
        raise SetupError(f"stream top-up exited with {result.returncode}")
    return result.returncode == 5, f"with a clock offset of {OFFSET_S} s on node 2, stream top-up exited with {result.returncode}; {epoch_count} epochs were settled meanwhile"

run_scenario(run)
PYTHON
