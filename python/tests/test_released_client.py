"""The clients of the served releases, and their checkpoints, against nodes of this build."""

import json
import pickle
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

import telwick
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, Cluster, make_records, run_command
from restorable_cluster import start_restorable_cluster

# The arguments are the directory of the package, the endpoints, and the path of a checkpoint without its extension.
PROLOGUE = """
import pathlib, pickle, sys
sys.path.insert(0, sys.argv[1])
import telwick
assert telwick.__file__.startswith(sys.argv[1])
client, path = telwick.Client(sys.argv[2], timeout_seconds=120), pathlib.Path(sys.argv[3])
"""
START_SCAN = """
checkpoint = client.start_scan(segment_count=2)
path.with_suffix(".json").write_text(checkpoint.to_json())
path.with_suffix(".pickle").write_bytes(pickle.dumps(checkpoint))
"""
FINISH_SCAN = """
try:
    pages = client.scan_pages(telwick.Checkpoint.from_json(path.with_suffix(".json").read_text()), limit=20)
    print(sum(len(page.records) for page in pages))
except telwick.RecoveredError as error:
    print(error)
"""


@pytest.fixture(scope="session", params=["Third", "Last"])
def release(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Return a directory with the source of a release, and its executable."""
    [commit] = re.findall(request.param + r' = Release\{"[^"]*", "(\w+)"', (REPOSITORY / "test/release/release.go").read_text())
    directory = tmp_path_factory.mktemp("release")
    if subprocess.run(["git", "-C", REPOSITORY, "archive", "--output", directory / "source.tar", commit], check=False).returncode:
        pytest.skip("the history lacks the release")
    run_command("tar", "-xf", directory / "source.tar", "-C", directory)
    subprocess.run(["go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "./cmd/telwick"], check=True)
    return directory


def wait_for_level(binary: Path, cluster: Cluster, level: int) -> None:
    deadline, endpoints_flag = time.monotonic() + TIMEOUT_SECONDS, f"--endpoints={cluster.peer_addresses[0]}"
    while json.loads(run_command(binary, "cluster", "status", "--json", endpoints_flag))["feature_level"] != level:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("level", [2, 3])
def test_released_client_and_its_checkpoints_notice_a_restore(binary: Path, release: Path, tmp_path: Path, level: int) -> None:
    def hold_level(cluster: Cluster) -> None:
        if level == 2:
            run_command(
                release / "telwick", "cluster", "set", "max-feature-level", "2", f"--endpoints={cluster.peer_addresses[0]}"
            )

    with start_restorable_cluster(binary, tmp_path, release / "telwick", hold_level) as restorable:
        cluster, client = restorable.cluster, restorable.client

        def run_released_client(program: str, path: Path) -> str:
            return run_command(sys.executable, "-c", PROLOGUE + program, release / "python/src", cluster.endpoints[0], path)

        wait_for_level(binary, cluster, level)
        client.write_batch(make_records(b"lost", 300))
        paths = [tmp_path / "healthy", tmp_path / "outage"]
        run_released_client(START_SCAN, paths[0])
        for process in cluster.processes[1:]:
            process.kill()
            process.wait()
        run_released_client(START_SCAN, paths[1])
        checkpoints = [telwick.Checkpoint.from_json(path.with_suffix(".json").read_text()) for path in paths]
        checkpoints += [pickle.loads(path.with_suffix(".pickle").read_bytes()) for path in paths]

        restorable.restart_nodes()
        for path in paths:
            assert run_released_client(FINISH_SCAN, path) == "600\n"
        for checkpoint in checkpoints:
            assert sum(len(page.records) for page in client.scan_pages(checkpoint)) == 600

        restorable.restore_disks()
        client.write_batch(make_records(b"later", 3000))
        for path in paths:
            assert "restore of every disk" in run_released_client(FINISH_SCAN, path)
        for checkpoint in checkpoints:
            with pytest.raises(telwick.RecoveredError, match="restore of every disk"):
                list(client.scan_pages(checkpoint))
