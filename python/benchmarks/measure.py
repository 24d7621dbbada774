"""Print the rates of the client. It writes its records to the cluster, which must be empty."""

import argparse
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import telwick

BATCH_SIZE = 5000
CALL_COUNT = 500


def print_rates(name: str, expected_count: int, run: Callable[[], int]) -> None:
    rates = []
    for _ in range(3):
        start_time = time.perf_counter()
        count = run()
        rates.append(round(count / (time.perf_counter() - start_time)))
        if count != expected_count:
            raise SystemExit(f"{name}: {count} records, expected {expected_count}")
    print(f"{name}: {sorted(rates)} records/s", flush=True)


def format_key(index: int) -> str:
    return f"{{u{index // 100}}}/photo/{index}"


def load_records(client: telwick.Client, count: int) -> int:
    for first in range(0, count, BATCH_SIZE):
        client.write_batch((format_key(index), random.randbytes(100).hex()) for index in range(count)[first : first + BATCH_SIZE])
    return count


def count_records(endpoints: str, checkpoint: telwick.Checkpoint, use_compression: bool = True) -> int:
    with telwick.Client(endpoints, use_compression=use_compression) as client:
        return sum(len(page.records) for page in client.scan_pages(checkpoint))


def measure_client(endpoints: str, count: int) -> None:
    with telwick.Client(endpoints) as client, ProcessPoolExecutor(4) as executor:
        keys, checkpoint = [format_key(index % count) for index in range(CALL_COUNT)], client.start_scan()
        print_rates("batch", count, partial(load_records, client, count))
        print_rates("put", CALL_COUNT, lambda: sum(client.put(key, "v" * 200) > 0 for key in keys))
        print_rates("get", CALL_COUNT, lambda: sum(client.get(key) is not None for key in keys))
        print_rates("scan", count, partial(count_records, endpoints, checkpoint))
        print_rates("scan, uncompressed", count, partial(count_records, endpoints, checkpoint, use_compression=False))
        segments = checkpoint.split_segments().values()
        print_rates("scan, 4 processes", count, lambda: sum(executor.map(partial(count_records, endpoints), segments)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints")
    parser.add_argument("record_count", type=int)
    arguments = parser.parse_args()
    measure_client(arguments.endpoints, arguments.record_count)
