import os
import runpy
from pathlib import Path

import dask
import pytest
from dask.delayed import Delayed

import telwick
from local_cluster import REPOSITORY, Cluster


def test_dask_example_syncs_its_files_before_it_removes_its_marker(
    cluster: Cluster, client: telwick.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.put("key", "value")
    directory, synced_sizes = tmp_path / "parts", {}

    def record_sync(descriptor: int) -> None:
        if (directory / "_temporary").exists():
            synced_sizes[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(Delayed, "compute", lambda task, **_: dask.compute(task, scheduler="synchronous")[0])  # type: ignore[attr-defined,no-untyped-call]
    runpy.run_path(str(REPOSITORY / "examples/python/dask_export.py"))["export_cluster"](cluster.endpoints[0], None, directory, 2)
    assert directory.stat().st_ino in synced_sizes
    assert [synced_sizes.get(path.stat().st_ino) == path.stat().st_size for path in directory.iterdir()] == [True, True]
