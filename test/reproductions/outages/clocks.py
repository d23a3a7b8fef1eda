"""Shifts the wall clocks of a Cluster's processes, by the method of tools/shift_clock.py. The programs and the host's clock stay unchanged."""
import ctypes, os, struct
from cluster import BINARY

PTRACE_TRACEME, PTRACE_DETACH, AT_SYSINFO_EHDR, OFFSET_INDEX = 0, 17, 33, 14
libc = ctypes.CDLL(None)
libc.getauxval.restype = ctypes.c_ulong
FUNCTION_OFFSET = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - libc.getauxval(AT_SYSINFO_EHDR)


def write_function(pid, index, code):
    with open(f"/proc/{pid}/auxv", "rb") as auxv, open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(dict(struct.iter_unpack("QQ", auxv.read()))[AT_SYSINFO_EHDR] + FUNCTION_OFFSET + index)
        memory.write(code)


def step_clock(process, offset_s):
    """process must have started with an entry in the result of enable_clock_offsets."""
    write_function(process.pid, OFFSET_INDEX, struct.pack("<i", offset_s))


def enable_clock_offsets(cluster):
    """Returns a dictionary of offsets in seconds by host, which applies to processes that start later. The key None is the default."""
    offsets_s, spawn = {}, cluster.spawn
    def spawn_shifted(host, arguments, binary=BINARY, **options):
        if (offset_s := offsets_s.get(host, offsets_s.get(None))) is None or binary != BINARY:
            return spawn(host, arguments, binary=binary, **options)
        process = spawn(host, arguments, binary=binary, preexec_fn=lambda: libc.ptrace(PTRACE_TRACEME, 0, 0, 0), **options)
        os.waitpid(process.pid, 0)
        # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_s; end: ret
        write_function(process.pid, 0, bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", offset_s) + b"\xc3")
        libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)
        return process
    cluster.spawn = spawn_shifted
    return offsets_s
