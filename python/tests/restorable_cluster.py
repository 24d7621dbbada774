import json
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import telwick
from local_cluster import TIMEOUT_SECONDS, Cluster, make_records, run_command, start_cluster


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


def recover_without_two_nodes(binary: Path, cluster: Cluster) -> None:
    """Recover the first and the last partition of a cluster of five nodes."""
    flag = f"--endpoints={','.join(cluster.peer_addresses)}"
    run_command(binary, "cluster", "set", "balancer", "off", flag)
    nodes = json.loads(run_command(binary, "cluster", "status", "--json", flag))["nodes"]
    partitions = json.loads(run_command(binary, "partition", "list", "--json", flag))
    lost_ids = partitions[0]["replicas"][:2]
    last = partitions[-1]  # It loses its quorum too, so that each segment has a recovery.
    kept_ids = [node_id for node_id in last["replicas"] if node_id not in lost_ids]
    for source_id, target_id in zip(kept_ids, set(lost_ids) - set(last["replicas"]), strict=False):
        run_command(binary, "partition", "move", str(last["id"]), f"--from={source_id}", f"--to={target_id}", flag)
    run_command(binary, "cluster", "check", flag)  # Every replica has applied the batch.
    for node in nodes:
        if node["id"] in lost_ids:
            process = cluster.processes[cluster.peer_addresses.index(node["address"])]
            process.kill()
            process.wait()
    run_command(binary, "cluster", "recover", "--yes", flag)
