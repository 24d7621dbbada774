"""What DuckDB, a second loop and a killed job make of a scan."""

import json
import logging
import os
import subprocess
import sys
from pathlib import Path

import duckdb
import pyarrow.dataset
import pyarrow.parquet
import pytest

import telwick
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, Cluster, run_command
from test_arrow import EXPECTED_TOTALS, PHOTOS, RECORD_COUNT, query_totals, wait_until

LIMIT_PROGRAM = """
import duckdb, telwick
photos = telwick.scan_batches(fields=["bytes"], arguments=["--max-rate=3000"])
print(len(duckdb.sql("SELECT * FROM photos LIMIT 10").fetchall()))
"""
SLOW_PROGRAM = """
import time, pyarrow, pyarrow.dataset, telwick, telwick._read_ahead
telwick._read_ahead._INITIAL_LIMIT_BYTES, telwick._read_ahead._STALL_SECONDS = 24 << 20, 30
source = pyarrow.RecordBatchReader.from_stream(telwick.scan_batches())
row_count = 0
for batch in pyarrow.dataset.Scanner.from_batches(source).to_reader():  # As DuckDB does.
    row_count += batch.num_rows
    time.sleep(batch.num_rows / 200)
    del batch
print(row_count, pyarrow.default_memory_pool().max_memory() >> 20)
"""


@pytest.fixture(autouse=True)
def _set_environment(binary: Path, cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "telwick").symlink_to(binary.resolve())
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("TELWICK_ENDPOINTS", ",".join(cluster.peer_addresses))
    monkeypatch.chdir(tmp_path)


def test_field_name_selects_that_field_or_is_refused(client: telwick.Client, caplog: pytest.LogCaptureFixture) -> None:
    client.put("photo", json.dumps({"Key": "a", "Object ID ": "b", "preview:json": "c", "owner": "d"}))
    fields = {"Key": "string", "Object ID ": "string", "preview:json": "string", "Owner": "string"}
    with caplog.at_level(logging.WARNING, "telwick"):
        photos = telwick.scan_batches(fields=fields).read_all()
    columns = ", ".join(f'"{name}"' for name in photos.column_names[1:-1])
    assert duckdb.sql(f"SELECT {columns} FROM photos").fetchall() == [("a", "b", "c", None)]
    assert 'in every value: ["Owner"]' in caplog.text
    assert telwick.scan_batches(fields=["Key", " owner"]).read_all()["owner"].to_pylist() == ["d"]
    for names in (["preview:json"], ["Object ID "], ["owner", "Owner"]):
        with pytest.raises(telwick.Error) as raised:
            telwick.scan_batches(fields=names).read_all()
        assert raised.value.code == "invalid_argument"


def test_exact_field_name_is_refused_if_a_record_has_only_its_trimmed_form(client: telwick.Client) -> None:
    client.put("photo", json.dumps({"owner": "a"}))
    with pytest.raises(telwick.Error, match='a field "owner", and none named " owner"'):
        telwick.scan_batches(fields={" owner": "string"}).read_all()
    assert telwick.scan_batches(fields={" owner": "string", "owner": "string"}).read_all()["owner"].to_pylist() == ["a"]


def test_second_loop_fails(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    scan = telwick.scan_batches()
    assert sum(batch.num_rows for batch in scan) == RECORD_COUNT
    with pytest.raises(telwick.Error, match="only once"):
        list(scan)


@pytest.mark.xfail(raises=duckdb.Error, strict=True, reason="docs/known-issues.md")
def test_window_query_reads_a_scan(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    with telwick.scan_batches(fields=["bytes:int64", "text"]) as photos:  # noqa: F841
        assert len(duckdb.sql("SELECT bytes, sum(bytes) OVER (PARTITION BY text) FROM photos").fetchall()) == RECORD_COUNT


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="docs/known-issues.md")
def test_stream_that_is_cut_between_two_messages_fails_its_reader(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    stream = subprocess.run(["telwick", "scan", "--format=arrow"], check=True, capture_output=True).stdout
    source = pyarrow.BufferReader(stream)
    for _ in range(3):  # The schema, the checkpoint and one batch.
        pyarrow.ipc.read_message(source)
    with pytest.raises((OSError, pyarrow.ArrowException)):
        pyarrow.ipc.open_stream(stream[: source.tell()]).read_all()


def test_program_exits_normally_after_a_query_with_a_limit(client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    for _ in range(5):
        assert run_command(sys.executable, "-c", LIMIT_PROGRAM) == "10\n"


def test_slow_consumer_holds_few_batches_and_a_collecting_one_gets_all(client: telwick.Client) -> None:
    record_count, value = 1000, bytes(100 << 10)
    for start in range(0, record_count, 100):
        client.write_batch((f"photo/{index}", value) for index in range(start, start + 100))
    row_count, peak_mib = map(int, run_command(sys.executable, "-c", SLOW_PROGRAM).split())
    assert row_count == record_count
    assert peak_mib < 48
    source = pyarrow.RecordBatchReader.from_stream(telwick.scan_batches())
    assert pyarrow.dataset.Scanner.from_batches(source).to_table().num_rows == record_count


def test_workers_of_a_killed_job_add_no_file_to_a_run_with_other_segments(cluster: Cluster, client: telwick.Client) -> None:
    client.write_batch(PHOTOS)
    command = [sys.executable, str(REPOSITORY / "examples/python/parquet_job.py"), ",".join(cluster.peer_addresses), "output"]
    command += ["--fields=bytes:int64", "--batches-per-file=100000"]
    with subprocess.Popen([*command, "--segments=2", "--max-rate=10"], stdout=subprocess.PIPE) as job:
        wait_until(lambda: len(list(Path().glob("output.partial/_*.lock"))) == 2)
        job.kill()
        job.communicate(timeout=TIMEOUT_SECONDS)  # The pipe ends once every worker has exited.
    run_command(*command, "--segments=3")
    assert query_totals(pyarrow.parquet.read_table("output")) == EXPECTED_TOTALS
