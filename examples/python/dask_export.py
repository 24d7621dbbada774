#!/usr/bin/env python3
"""Write every record to a directory that `telwick import` loads, with one Dask task for each segment."""

import argparse
import json
import os
from base64 import b64encode
from pathlib import Path

from dask.delayed import delayed

import telwick


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def export_segment(endpoints: str, certs_directory: str | None, segment: telwick.Checkpoint, path: Path) -> int:
    """Return the number of records written. A repeated task reads its whole segment again, and replaces its file."""
    record_count = 0
    tls = telwick.load_tls(certs_directory) if certs_directory else None
    with telwick.Client(endpoints, tls=tls) as client, path.open("w") as output:
        for page in client.scan_pages(segment):
            for key, value, _ in page.records:
                print(json.dumps({"key_base64": b64encode(key).decode(), "value_base64": b64encode(value).decode()}), file=output)
            record_count += len(page.records)
        output.flush()
        os.fsync(output.fileno())
    return record_count


def export_cluster(endpoints: str, certs_directory: str | None, output_directory: Path, segment_count: int) -> int:
    with telwick.Client(endpoints, tls=telwick.load_tls(certs_directory) if certs_directory else None) as client:
        segments = client.start_scan(segment_count=segment_count).split_segments()
    output_directory.mkdir()
    unfinished_marker = output_directory / "_temporary"  # `telwick import` refuses a directory that has it.
    unfinished_marker.mkdir()
    sync_directory(output_directory)
    record_counts = [
        delayed(export_segment)(endpoints, certs_directory, segment, output_directory / f"part-{index:05}.jsonl")
        for index, segment in segments.items()
    ]
    record_count: int = delayed(sum)(record_counts).compute(scheduler="processes", chunksize=1)
    sync_directory(output_directory)
    unfinished_marker.rmdir()
    sync_directory(output_directory)
    sync_directory(output_directory.parent)
    return record_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="HTTP addresses of any nodes, such as 127.0.0.1:7500,127.0.0.1:7501")
    parser.add_argument("output_directory", type=Path, help="a directory that does not exist yet")
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--certs-dir")
    arguments = parser.parse_args()
    total_count = export_cluster(arguments.endpoints, arguments.certs_dir, arguments.output_directory, arguments.segments)
    print(f"exported {total_count} records")
