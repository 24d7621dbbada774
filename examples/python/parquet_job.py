#!/usr/bin/env python3
"""Write some fields of every record to Parquet files, with a process for each segment. Run it again to resume it."""

import argparse
import fcntl
import multiprocessing
import os
import threading
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count, islice
from pathlib import Path

import pyarrow
import pyarrow.parquet

import telwick


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def exit_with_parent() -> None:
    """The workers of a pool would otherwise outlive a killed job."""

    def wait_and_exit() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=wait_and_exit, daemon=True).start()


def write_segment(options: argparse.Namespace, directory: Path, index: int) -> None:
    """Each file holds the checkpoint that follows its rows, so that one rename commits both."""
    name = f"{index:04}-of-{options.segments:04}"
    with (directory / f"_{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # A worker of a killed run may still be writing.
        paths = sorted(directory.glob(f"{name}-*.parquet"))
        with telwick.scan_batches(
            options.endpoints,
            fields=options.fields.split(","),
            segment=(index, options.segments),
            checkpoint=pyarrow.parquet.read_schema(paths[-1]).metadata[b"checkpoint"].decode() if paths else None,
            arguments=["--max-rate", options.max_rate],
        ) as scan:
            for file_index in count(len(paths)):
                batches = list(islice(scan, options.batches_per_file))
                table = pyarrow.Table.from_batches(batches, scan.schema.with_metadata({"checkpoint": scan.get_checkpoint()}))
                temporary_path = directory / f"_{name}.tmp"
                pyarrow.parquet.write_table(table, temporary_path)
                sync_path(temporary_path)
                temporary_path.rename(directory / f"{name}-{file_index:08}.parquet")
                sync_path(directory)
                if len(batches) < options.batches_per_file:
                    return


def check_segment_count(directory: Path, segment_count: int) -> None:
    if any(f"-of-{segment_count:04}-" not in path.name for path in directory.glob("*.parquet")):
        raise SystemExit(f"{directory} was started with another number of --segments")


def run_job(options: argparse.Namespace) -> None:
    """The output directory gets its name only when it is complete, so no query reads a part of it."""
    if options.output_directory.exists():
        raise SystemExit(f"{options.output_directory} exists already")
    directory = options.output_directory.with_name(options.output_directory.name + ".partial")
    directory.mkdir(exist_ok=True)
    fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_EX)  # Wait for an earlier run.
    check_segment_count(directory, options.segments)
    with ProcessPoolExecutor(options.segments, initializer=exit_with_parent) as executor:
        list(executor.map(partial(write_segment, options, directory), range(options.segments)))
    check_segment_count(directory, options.segments)  # A worker of a killed run may have finished a file since.
    directory.rename(options.output_directory)
    sync_path(directory.parent)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="--listen addresses of any nodes, such as 127.0.0.1:7400,127.0.0.1:7401")
    parser.add_argument("output_directory", type=Path, help="a directory that does not exist yet")
    parser.add_argument("--fields", required=True, help="such as owner,bytes:int64")
    parser.add_argument("--segments", type=int, default=4)
    parser.add_argument("--batches-per-file", type=int, default=100)
    parser.add_argument("--max-rate", default="0", help="records per second, for all segments together")
    run_job(parser.parse_args())
