import io
import json
import logging
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice
from pathlib import Path

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest

import telwick
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, Cluster, run_command, start_cluster

RECORD_COUNT = 6000
PHOTOS = {b"photo/%d" % index: json.dumps({"bytes": index, "text": "é" * 100}).encode() for index in range(RECORD_COUNT)}
EXPECTED_TOTALS = [(RECORD_COUNT, RECORD_COUNT, sum(range(RECORD_COUNT)))]
SLOW_ARGUMENTS = ["--max-rate=100"]
READ_ERRORS = (OSError, pyarrow.ArrowException, duckdb.Error, polars.exceptions.PolarsError)


@pytest.fixture(autouse=True)
def _set_environment(binary: Path, cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "telwick").symlink_to(binary.resolve())
    monkeypatch.setenv("PATH", os.pathsep.join([str(tmp_path), str(Path(sys.executable).parent), os.environ["PATH"]]))
    monkeypatch.setenv("TELWICK_ENDPOINTS", ",".join(cluster.peer_addresses))
    monkeypatch.chdir(tmp_path)


def list_records(batches: Iterable[pyarrow.RecordBatch]) -> list[tuple[bytes, bytes]]:
    return [(row["key"], row["value"]) for batch in batches for row in batch.to_pylist()]


def query_totals(records: object) -> list[tuple[object, ...]]:
    with duckdb.connect() as connection:
        return connection.sql("SELECT count(*), count(DISTINCT key), sum(bytes) FROM records").fetchall()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_values_that_are_binary_or_lack_a_field(client: telwick.Client, caplog: pytest.LogCaptureFixture) -> None:
    values = {b"\xff\x00": b"\xfe\x00", b"array": b"[1]", b"empty": b"", b"lacking": b"{}", b"truncated": b'{"a,b": 1, '}
    values |= {b"whole": b'{"a,b": 1, "key": {"x": "\\u00e9"}, "flag": true}', b"large": bytes(1 << 20)}
    client.write_batch(values)
    assert sorted(map(tuple, client.scan())) == sorted(
        tuple(row.values()) for row in telwick.scan_batches().read_all().to_pylist()
    )
    assert telwick.scan_batches(keys_only=True, prefix=b"\xff").read_all().drop_columns("version").to_pylist() == [
        {"key": b"\xff\x00"}
    ]
    assert telwick.scan_batches(prefix="absent").read_all().shape == (0, 3)
    assert telwick.scan_batches(contains=b"\xfe").read_all()["key"].to_pylist() == [b"\xff\x00"]

    with caplog.at_level(logging.WARNING, "telwick"):
        table = telwick.scan_batches(fields={"a,b": "int64", "key": "string", "flag": "bool"}).read_all()
    table.validate(full=True)
    assert table.column_names == ["key", "a,b", "value_key", "flag", "version"]
    cells = {row["key"]: (row["a,b"], row["value_key"], row["flag"]) for row in table.to_pylist()}
    assert cells == dict.fromkeys(values, (None, None, None)) | {b"whole": (1, '{"x": "\\u00e9"}', True)}
    assert caplog.messages == ["values that are not JSON objects, and so have only null fields: 5"]
    with pytest.raises(telwick.Error, match='"flag" of the key "whole" is true, expected int64') as raised:
        telwick.scan_batches(fields=["flag:int64"]).read_all()
    assert raised.value.code == "invalid_argument"


def test_every_library_reads_a_scan_once(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    run_command("telwick", "export", "--output=backup")
    assert query_totals(telwick.scan_batches(export=Path("backup"), fields=["bytes:int64"])) == EXPECTED_TOTALS
    assert query_totals(polars.DataFrame(telwick.scan_batches(fields=["bytes:int64"]))) == EXPECTED_TOTALS
    assert query_totals(telwick.scan_batches(fields=["bytes:int64"]).read_all().to_pandas()) == EXPECTED_TOTALS
    cut = client.create_cut()
    client.delete("photo/1")
    scan = telwick.scan_batches(fields=["bytes:int64"], cut=cut)
    assert query_totals(scan) == EXPECTED_TOTALS
    client.delete_cut(cut)
    with pytest.raises(duckdb.Error, match="only once"):
        query_totals(scan)
    with pytest.raises(telwick.Error, match="only once"):
        scan.read_all()


def test_killed_executable_fails_the_scan_and_its_checkpoint_resumes_it(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    scan = telwick.scan_batches(arguments=SLOW_ARGUMENTS)
    batches = list(islice(scan, 2))
    scan._process.kill()
    for _ in range(2):
        with pytest.raises(telwick.IncompleteScanError, match="status -9"):
            batches.extend(scan)
    with telwick.scan_batches(checkpoint=scan.get_checkpoint()) as scan:
        batches.append(next(scan))
    assert scan._process.returncode is not None
    with pytest.raises(telwick.IncompleteScanError, match="closed"):
        next(scan)
    scan = telwick.scan_batches(checkpoint=scan.get_checkpoint())
    assert sorted(list_records([*batches, *scan])) == sorted(PHOTOS.items())
    assert list(telwick.scan_batches(checkpoint=scan.get_checkpoint())) == []

    for read in (query_totals, polars.DataFrame):
        scan = telwick.scan_batches(fields=["bytes:int64"], arguments=SLOW_ARGUMENTS)
        scan._process.kill()
        with pytest.raises(READ_ERRORS, match="the scan is incomplete"):
            read(scan)


def query_stream(stream: bytes) -> object:
    return query_totals(pyarrow.ipc.open_stream(stream))


@pytest.mark.parametrize(
    "read_stream",
    [
        pytest.param(lambda stream: pyarrow.ipc.open_stream(stream).read_all(), id="pyarrow"),
        pytest.param(lambda stream: pyarrow.ipc.open_stream(stream).read_pandas(), id="pandas"),
        pytest.param(query_stream, id="duckdb"),
        pytest.param(lambda stream: polars.read_ipc_stream(io.BytesIO(stream)), id="polars"),
        pytest.param(
            lambda stream: polars.read_ipc_stream(io.BytesIO(stream), columns=["key"]),
            id="polars-columns",
            marks=pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="docs/known-issues.md"),
        ),
    ],
)
def test_stream_that_ends_early_fails_its_reader(client: telwick.Client, read_stream: Callable[[bytes], object]) -> None:
    client.write_batch(PHOTOS)
    command = ["telwick", "scan", "--format=arrow", "--fields=bytes:int64,text"]
    whole = subprocess.run([*command, "--limit=60", "--max-rate=300"], check=True, capture_output=True).stdout
    read_stream(whole)
    streams = [whole[:size] for size in range(0, len(whole), 512)]  # A full disk or a killed writer ends a file there.
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        for arguments in (SLOW_ARGUMENTS, []):  # The process waits between two batches, or for its full pipe.
            with subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
                assert process.stdout
                start = process.stdout.read(20_000)
                process.send_signal(signal_number)
                stream = start + process.stdout.read()
            if process.returncode != 0:  # After SIGTERM, it prints the pages that it has read, which may be all.
                streams.append(stream)
    for stream in streams:
        with pytest.raises(READ_ERRORS):
            read_stream(stream)


def test_job_is_exact_through_splits_moves_a_killed_node_and_its_own_death(binary: Path, tmp_path: Path) -> None:
    with start_cluster(binary, tmp_path, node_count=4) as cluster, telwick.Client(cluster.endpoints) as client:
        endpoints = ",".join(cluster.peer_addresses)
        client.write_batch(PHOTOS)
        run_command(binary, "cluster", "set", "balancer", "off", f"--endpoints={endpoints}")
        command = [sys.executable, str(REPOSITORY / "examples/python/parquet_job.py"), endpoints, "output"]
        command += ["--fields=bytes:int64", "--segments=2", "--batches-per-file=1"]
        scan = telwick.scan_batches(endpoints, arguments=["--max-rate=10", "--job-name=spanning"])
        batches = [next(scan)]

        def reshape_partition(index: int) -> None:
            partition = json.loads(run_command(binary, "partition", "list", "--json", f"--endpoints={endpoints}"))[index]
            [target_id] = {1, 2, 3, 4} - set(partition["replicas"])
            move_flags = [f"--from={partition['leader'] or partition['replicas'][0]}", f"--to={target_id}"]
            run_command(binary, "partition", "move", str(partition["id"]), *move_flags, f"--endpoints={endpoints}")
            run_command(binary, "partition", "split", str(partition["id"]), f"--endpoints={endpoints}")

        def wait_for_files() -> None:
            count = len(list(Path().glob("output.partial/*.parquet")))
            wait_until(lambda: len(list(Path().glob("output.partial/*.parquet"))) >= count + 2)

        for inject_fault in (partial(reshape_partition, 0), partial(reshape_partition, -1), cluster.processes[0].kill):
            with subprocess.Popen([*command, "--max-rate=40"], start_new_session=True) as job:
                try:
                    wait_for_files()
                    inject_fault()
                    wait_for_files()
                finally:
                    os.killpg(job.pid, signal.SIGKILL)
            assert not Path("output").exists()
        run_command(*command)
        assert query_totals(pyarrow.parquet.read_table("output")) == EXPECTED_TOTALS

        def remove_rate_limit() -> bool:
            jobs = json.loads(run_command(binary, "job", "list", "--json", f"--endpoints={endpoints}"))
            job_ids = [job["id"] for job in jobs if job["name"] == "spanning"]
            return any(run_command(binary, "job", "set-rate", job_id, "0", f"--endpoints={endpoints}") for job_id in job_ids)

        wait_until(remove_rate_limit)
        assert sorted(list_records([*batches, *scan])) == sorted(PHOTOS.items())


def test_missing_requirements_and_wrong_arguments_are_named(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(FileNotFoundError, match="release archive"):
        telwick.scan_batches(executable="absent/telwick")
    with pytest.raises(telwick.Error, match="segment"):
        telwick.scan_batches(segment=(4, 4))
    with pytest.raises(telwick.Error, match="checkpoint is damaged"):
        telwick.scan_batches(checkpoint="")
    with pytest.raises(TypeError, match="expected a sequence"):
        telwick.scan_batches(fields="owner")
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    with pytest.raises(ImportError, match="pip install pyarrow"):
        telwick.scan_batches()


@pytest.mark.usefixtures("client")
def test_guide_runs(cluster: Cluster) -> None:
    guide = (REPOSITORY / "docs/python-jobs.md").read_text()
    guide = guide.replace("127.0.0.1:7500", cluster.endpoints[0]).replace("127.0.0.1:7400", cluster.peer_addresses[0])
    program = "import subprocess\n"
    for language, code in re.findall(r"```(python|sh)\n(.*?)```", guide, re.DOTALL)[1:]:  # The first block installs.
        program += code if language == "python" else f"subprocess.run({f'{REPOSITORY}/{code}'!r}, shell=True, check=True)\n"
    assert run_command(sys.executable, "-c", program).splitlines() == re.findall(r"# (\d+|\[.*)$", program, re.MULTILINE)
