"""Print how fast one Python process reads every record of a cluster, and the same records from Valkey and PostgreSQL.

compare-python.sh starts the servers and runs this program. The readers alternate, and each must return every record's bytes.
"""

import argparse
import os
import resource
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.compute
import redis

import telwick

RUN_COUNT = 3
IDLE_SECONDS = 5
PAGE_RECORD_COUNT = 3000
FIELDS = ["owner", "bytes:int64", "legal_hold:bool"]
# The number of records, and the size of their values or None.
Totals = tuple[int, int | None]


def sum_batches(batches: Iterable[pyarrow.RecordBatch]) -> Totals:
    sizes = [(batch.num_rows, pyarrow.compute.sum(pyarrow.compute.binary_length(batch["value"])).as_py()) for batch in batches]
    return sum(count for count, _ in sizes), sum(size for _, size in sizes)


def sum_values(pages: Iterable[list[bytes]]) -> Totals:
    sizes = [(len(values), sum(map(len, values))) for values in pages]
    return sum(count for count, _ in sizes), sum(size for _, size in sizes)


def convert_to_rows(batch: pyarrow.RecordBatch) -> list[tuple[bytes, bytes]]:
    return list(zip(batch["key"].to_pylist(), batch["value"].to_pylist(), strict=True))


def read_with_go_client() -> Totals:
    """Each line is a record. The servers do the same work as for any ScanParallel."""
    return int(subprocess.run("telwick scan --workers 8 | wc -l", shell=True, check=True, capture_output=True).stdout), None


def read_with_http(address: str) -> Totals:
    with telwick.Client(address) as client:
        return sum_values(
            [record.value for record in page.records] for page in client.scan_pages(client.start_scan(segment_count=4))
        )


def read_valkey(port: int) -> Totals:
    def read_pages() -> Iterable[list[bytes]]:
        client, cursor = redis.Redis(port=port), None
        while cursor != 0:
            cursor, keys = client.scan(cursor or 0, count=PAGE_RECORD_COUNT)
            yield client.mget(keys) if keys else []

    return sum_values(read_pages())


def read_psycopg(url: str) -> Totals:
    with psycopg.connect(url) as connection, connection.cursor(binary=True) as cursor:
        cursor.execute("SELECT key, value FROM photos")
        return sum_values([value for _, value in rows] for rows in iter(partial(cursor.fetchmany, PAGE_RECORD_COUNT), []))


def load_peers(valkey_port: int, postgresql_url: str) -> None:
    client = redis.Redis(port=valkey_port)
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute("CREATE TABLE photos (key bytea PRIMARY KEY, value bytea STORAGE PLAIN NOT NULL)")
        with connection.cursor().copy("COPY photos FROM STDIN (FORMAT BINARY)") as copy:
            copy.set_types(["bytea", "bytea"])
            for rows in map(convert_to_rows, telwick.scan_batches()):
                client.mset(dict(rows))
                for row in rows:
                    copy.write_row(row)
        connection.execute("VACUUM (FREEZE, ANALYZE) photos")
        connection.execute("CHECKPOINT")


def read_tree_cpu_seconds(process_id: int) -> float:
    """Include the children, also those that have ended."""
    directory = Path(f"/proc/{process_id}")
    ticks = sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[11:15]))
    children = [int(child) for path in directory.glob("task/*/children") for child in path.read_text().split()]
    return ticks / os.sysconf("SC_CLK_TCK") + sum(map(read_tree_cpu_seconds, children))


def read_job_cpu_seconds() -> float:
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def compare_readers(options: argparse.Namespace) -> None:
    load_peers(options.valkey_port, options.postgresql_url)
    record_count, value_size = sum_batches(telwick.scan_batches())
    readers: dict[str, tuple[int, Callable[[], Totals]]] = {
        "Go client": (options.telwick_pid, read_with_go_client),
        "scan_batches": (options.telwick_pid, lambda: sum_batches(telwick.scan_batches())),
        "scan_batches, 3 fields": (options.telwick_pid, lambda: (telwick.scan_batches(fields=FIELDS).read_all().num_rows, None)),
        "scan_batches, as tuples": (
            options.telwick_pid,
            lambda: sum_values([value for _, value in convert_to_rows(batch)] for batch in telwick.scan_batches()),
        ),
        "Client, to the nodes": (options.telwick_pid, partial(read_with_http, options.node_address)),
        "Client, local gateway": (options.telwick_pid, partial(read_with_http, options.gateway_address)),
        "Valkey, redis-py": (options.valkey_pid, partial(read_valkey, options.valkey_port)),
        "PostgreSQL, psycopg": (options.postgresql_pid, partial(read_psycopg, options.postgresql_url)),
    }
    samples: dict[str, list[tuple[float, ...]]] = {name: [] for name in readers}
    for _ in range(RUN_COUNT):
        for name, (server_pid, read) in readers.items():
            clocks: list[Callable[[], float]] = [
                time.perf_counter,
                partial(read_tree_cpu_seconds, server_pid),
                read_job_cpu_seconds,
            ]
            starts = [clock() for clock in clocks]
            totals = read()
            samples[name].append(tuple((clock() - start) / record_count for clock, start in zip(clocks, starts, strict=True)))
            if totals not in ((record_count, value_size), (record_count, None)):
                raise SystemExit(f"{name}: read {totals}, expected {record_count} records with {value_size} bytes")
    idle_start = read_tree_cpu_seconds(options.telwick_pid)
    time.sleep(IDLE_SECONDS)
    print(f"Idle, the nodes use {(read_tree_cpu_seconds(options.telwick_pid) - idle_start) / IDLE_SECONDS:.3f} cores")
    print(f"{record_count} records. Thousand records/s; server µs a record; median µs a record of the job, without a gateway")
    for name, runs in samples.items():
        durations, server_times, job_times = zip(*runs, strict=True)
        rates, costs = [round(1e-3 / duration) for duration in durations], [round(1e6 * cpu, 3) for cpu in server_times]
        print(f"{name}: {rates} {costs} {1e6 * statistics.median(job_times):.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in ("--node-address", "--gateway-address", "--postgresql-url"):
        parser.add_argument(flag, required=True)
    for flag in ("--telwick-pid", "--valkey-pid", "--postgresql-pid", "--valkey-port"):
        parser.add_argument(flag, type=int, required=True)
    compare_readers(parser.parse_args())
