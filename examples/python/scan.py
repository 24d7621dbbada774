#!/usr/bin/env python3
"""Write every record to a JSON Lines file, and resume after any interruption."""

from __future__ import annotations

import argparse
import fcntl
import gzip
import http.client
import json
import os
import random
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import zlib
from typing import BinaryIO, TypedDict, cast

MAX_ATTEMPTS = 20
REQUEST_TIMEOUT_SECONDS = 30
TRANSFER_ERRORS = (OSError, EOFError, http.client.HTTPException, zlib.error)


class Page(TypedDict):
    records: list[dict[str, str]]
    next_token: str
    done: bool
    cluster_id: str
    next_address: str
    recoveries: list[dict[str, str]]
    history: str


class Checkpoint(TypedDict):
    token: str
    cluster_id: str
    output_size: int
    recoveries: list[dict[str, str]]
    history: str
    start_histories: list[str]


def fetch_body(url: str, history: str) -> bytes:
    request = urllib.request.Request(url, headers={"Accept-Encoding": "gzip", "Telwick-History": history})
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
        body: bytes = response.read()
        return gzip.decompress(body) if response.headers["Content-Encoding"] == "gzip" else body


class PageReader:
    """Reads each page from the node that the previous one has named, unless that node has failed before."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.next_address = ""
        self.failed_addresses: set[str] = set()

    def read_page(self, token: str, history: str, limit: int) -> Page:
        target = "/v1/scan?" + urllib.parse.urlencode({"token": token, "limit": limit})
        page: Page = json.loads(self.fetch_from_owner(target, history) or fetch_with_retries(self.url + target, history))
        self.next_address = page.get("next_address", "")
        return page

    def fetch_from_owner(self, target: str, history: str) -> bytes | None:
        if not self.next_address or self.next_address in self.failed_addresses:
            return None
        try:
            return fetch_body(f"{urllib.parse.urlsplit(self.url).scheme}://{self.next_address}{target}", history)
        except TRANSFER_ERRORS:
            self.failed_addresses.add(self.next_address)
            return None


def fetch_with_retries(url: str, history: str = "none") -> bytes:
    """Return the body at url. A retry sends the same token, so it can neither skip nor repeat."""
    for attempt in range(MAX_ATTEMPTS):
        try:
            return fetch_body(url, history)
        except urllib.error.HTTPError as error:
            failure = error.read().decode()
            if error.code not in (429, 503):
                sys.exit(failure)
        except TRANSFER_ERRORS as error:
            failure = str(error)
        time.sleep(random.uniform(0.5, 1) * min(0.1 * 2**attempt, 10))
    sys.exit(f"no page after {MAX_ATTEMPTS} attempts: {failure}")


def record_start_state(url: str, checkpoint: Checkpoint) -> None:
    """Record the earlier recoveries, and wait for the history of each partition, because the scan needs them all."""
    for attempt in range(MAX_ATTEMPTS):
        response = json.loads(fetch_with_retries(f"{url}/v1/histories"))
        if attempt == 0:
            checkpoint["recoveries"] = response["recoveries"]
        checkpoint["start_histories"] += [entry["history"] for entry in response["histories"]]
        if not response["is_partial"]:
            return
        time.sleep(min(attempt, 10))
    sys.exit(f"a partition is still unavailable after {MAX_ATTEMPTS} attempts")


def has_new_recovery(page: Page, known_recoveries: list[dict[str, str]], *, is_whole_order: bool) -> bool:
    """Compare the bounds only in a list of the whole order, because a page can list a part of a known interval."""
    if is_whole_order:
        return any(recovery not in known_recoveries for recovery in page["recoveries"])
    return not {recovery["epoch"] for recovery in page["recoveries"]} <= {recovery["epoch"] for recovery in known_recoveries}


def format_record(record: dict[str, str]) -> str:
    """Return the line that `telwick import` reads. The HTTP API sends keys and values in base64."""
    return json.dumps({"key_base64": record["key"], "value_base64": record["value"], "version": record["version"]}) + "\n"


def write_durably(file: BinaryIO, data: bytes) -> None:
    file.write(data)
    file.flush()
    os.fsync(file.fileno())


def load_checkpoint(path: str) -> Checkpoint:
    """Return the checkpoint: the first output_size bytes of the output hold the records before token."""
    initial: Checkpoint = {
        "token": "",
        "cluster_id": "",
        "output_size": 0,
        "recoveries": [],
        "history": "none",
        "start_histories": [],
    }
    try:
        with open(path, "rb") as file:
            return cast(Checkpoint, {**initial, **json.load(file)})
    except FileNotFoundError:
        return initial


def save_checkpoint(path: str, checkpoint: Checkpoint) -> None:
    with open(path + ".tmp", "wb") as file:
        write_durably(file, json.dumps(checkpoint).encode())
    os.replace(path + ".tmp", path)


def scan_to_file(url: str, output_path: str, limit: int) -> None:
    checkpoint_path = output_path + ".checkpoint"
    with open(output_path, "ab") as output:
        fcntl.flock(output, fcntl.LOCK_EX)  # Wait for an earlier run.
        checkpoint = load_checkpoint(checkpoint_path)
        if output.seek(0, os.SEEK_END) < checkpoint["output_size"]:
            sys.exit(f"{output_path} is shorter than its checkpoint says")
        if not checkpoint["token"]:
            record_start_state(url, checkpoint)
        output.truncate(checkpoint["output_size"])  # An earlier scan's output stays until the cluster has answered.
        reader = PageReader(url)
        is_done = False
        while not is_done:
            page = reader.read_page(checkpoint["token"], checkpoint["history"], limit)
            if checkpoint["cluster_id"] not in ("", page["cluster_id"]):
                sys.exit(f"the checkpoint is of another cluster, {checkpoint['cluster_id']}")
            # One more request follows the last page: its response lists the recoveries of the whole order.
            is_done = page["done"] and page["next_token"] == checkpoint["token"]
            if has_new_recovery(page, checkpoint["recoveries"], is_whole_order=is_done):
                sys.exit(f"a recovery may have lost writes during the scan: delete {checkpoint_path} to start again")
            lines = "".join(format_record(record) for record in page["records"]).encode()
            write_durably(output, lines)
            checkpoint = {
                "token": page["next_token"],
                "cluster_id": page["cluster_id"],
                "output_size": checkpoint["output_size"] + len(lines),
                "recoveries": checkpoint["recoveries"],
                "history": page.get("history", "none"),
                "start_histories": checkpoint["start_histories"],
            }
            save_checkpoint(checkpoint_path, checkpoint)
        for history in checkpoint[
            "start_histories"
        ]:  # This fails if a restore of every disk has lost writes that preceded the scan.
            fetch_with_retries(f"{url}/v1/histories/verify?history={history}")
        os.remove(checkpoint_path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="HTTP address of any node, such as http://127.0.0.1:7500")
    parser.add_argument("output")
    parser.add_argument("page_records", nargs="?", type=int, default=1000)
    arguments = parser.parse_args()
    scan_to_file(arguments.url.rstrip("/"), arguments.output, arguments.page_records)
