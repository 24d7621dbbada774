import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import telwick
from local_cluster import TIMEOUT_SECONDS, Cluster, make_records, start_cluster


@dataclass
class RestorableCluster:
    cluster: Cluster
    client: telwick.Client
    restart_nodes: Callable[[], None]
    restore_disks: Callable[[], None]


@contextmanager
def start_restorable_cluster(
    binary: Path, directory: Path, first_binary: Path | None = None, prepare: Callable[[Cluster], object] = lambda _: None
) -> Iterator[RestorableCluster]:
    """Yield a cluster of binary with 300 records, and a snapshot of them. first_binary creates it, and then prepare runs."""
    disks, snapshot = directory / "disks", directory / "snapshot"
    disks.mkdir()
    with start_cluster(first_binary or binary, disks) as cluster, ExitStack() as stack:

        def restart_nodes(change_disks: Callable[[], object]) -> None:
            for process in cluster.processes:
                process.kill()
                process.wait()
            change_disks()
            for index, process in enumerate(cluster.processes):
                restarted = subprocess.Popen(process.args, executable=binary, stdin=subprocess.PIPE)
                cluster.processes[index] = stack.enter_context(restarted)
                stack.callback(restarted.kill)
            assert list(client.scan())  # Every partition has a leader again.

        def restore_disks() -> None:
            shutil.rmtree(disks)
            snapshot.rename(disks)

        client = telwick.Client(cluster.endpoints, timeout_seconds=TIMEOUT_SECONDS)
        client.write_batch(make_records(b"kept", 300))
        prepare(cluster)
        restart_nodes(lambda: shutil.copytree(disks, snapshot))
        yield RestorableCluster(cluster, client, lambda: restart_nodes(lambda: None), lambda: restart_nodes(restore_disks))
