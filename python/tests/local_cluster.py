import random
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory

REPOSITORY = Path(__file__).resolve().parents[2]
CLUSTER_SIZE = 3
TIMEOUT_SECONDS = 120
# These are below the ephemeral range, so that no outgoing connection takes a node's port before its start or restart.
FREE_PORTS = range(10_000, 26_000)

_reservations: list[socket.socket] = []


@dataclass
class Cluster:
    endpoints: list[str]
    peer_addresses: list[str]
    processes: list[subprocess.Popen[bytes]]


def reserve_port(port: int) -> bool:
    """Bind the UDP port with the number port until this process ends, as the Go tests do, if its TCP port is free too."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    try:
        reservation.bind(("127.0.0.1", port))
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        reservation.close()
        return False
    _reservations.append(reservation)
    return True


def find_free_addresses(count: int) -> list[str]:
    """Return loopback addresses on which nothing listens, and that no other test gets."""
    ports = islice(filter(reserve_port, random.sample(FREE_PORTS, len(FREE_PORTS))), count)
    return [f"127.0.0.1:{port}" for port in ports]


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, timeout=TIMEOUT_SECONDS, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def start_cluster(binary: Path, directory: Path, *flags: str, node_count: int = CLUSTER_SIZE) -> Iterator[Cluster]:
    addresses = find_free_addresses(2 * node_count)
    cluster, peers = Cluster(addresses[node_count:], addresses[:node_count], []), ",".join(addresses[:node_count])
    with ExitStack() as stack:
        marker_directory = stack.enter_context(TemporaryDirectory(dir="/dev/shm" if sys.platform == "linux" else None))
        server_flags = [f"--runtime-dir={marker_directory}", *flags]
        for index, endpoint in enumerate(cluster.endpoints):
            arguments = [str(binary), "server", f"--data-dir={directory}/data-{index}", *server_flags]
            arguments += [f"--listen={addresses[index]}", f"--http-listen={endpoint}", f"--join={peers}"]
            arguments += ["--exit-on-stdin-close", "--log-level=error", "--memory=512MiB"]
            cluster.processes.append(stack.enter_context(subprocess.Popen(arguments, stdin=subprocess.PIPE)))
            stack.callback(cluster.processes[-1].kill)
        run_command(binary, "cluster", "init", f"--endpoints={peers}", "--partitions=6", *flags)
        yield cluster


@contextmanager
def start_gateway(binary: Path, cluster: Cluster) -> Iterator[str]:
    """Yield the HTTP address of a new `telwick gateway`, which may not listen yet."""
    grpc_address, http_address = find_free_addresses(2)
    arguments = [str(binary), "gateway", f"--listen={grpc_address}", f"--http-listen={http_address}", "--log-level=error"]
    arguments += [f"--endpoints={','.join(cluster.peer_addresses)}", "--exit-on-stdin-close"]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE):
        yield http_address


def make_records(prefix: bytes, count: int) -> dict[bytes, bytes]:
    return {prefix + b"%d" % index: b"\xffvalue %d" % index for index in range(count)}
