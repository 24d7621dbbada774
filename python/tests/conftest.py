import os
from collections.abc import Iterator
from pathlib import Path

import pytest

import telwick
from local_cluster import REPOSITORY, Cluster, run_command, start_cluster


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    if os.environ.get("TELWICK_BINARY"):
        return Path(os.environ["TELWICK_BINARY"])
    path = tmp_path_factory.mktemp("bin") / "telwick"
    run_command("go", "-C", REPOSITORY, "build", "-buildvcs=false", "-o", path, "./cmd/telwick")
    return path


@pytest.fixture(scope="session")
def cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(binary, tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def client(cluster: Cluster) -> Iterator[telwick.Client]:
    """Yield a client of the shared cluster, which is empty."""
    with telwick.Client(cluster.endpoints) as connected:
        yield connected
        connected.write_batch((record.key, None) for record in connected.scan(keys_only=True))
