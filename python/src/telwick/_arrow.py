"""Scans as Arrow record batches, which the executable `telwick` reads and decodes in a process of its own."""

import json
import logging
import os
import shutil
import subprocess
import tempfile
import threading
import weakref
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack
from typing import IO, TYPE_CHECKING

from ._cut import Cut, get_cut_id
from ._encoding import encode_contains, encode_key
from ._errors import Error, IncompleteScanError
from ._read_ahead import ReadAheadLimiter, close_at_exit

if TYPE_CHECKING:
    import pyarrow

_EXIT_INVALID = 2
_EXIT_TIMEOUT_SECONDS = 10.0
_SECOND_READ_MESSAGE = (
    "the scan can be read only once: call scan_batches again, or keep the table of read_all. "
    "DuckDB reads it twice for PIVOT and some window functions: run those on a table from CREATE TABLE AS SELECT"
)
_logger = logging.getLogger("telwick")


def scan_batches(
    endpoints: str | Sequence[str] | None = None,
    *,
    export: str | os.PathLike[str] | None = None,
    prefix: bytes | str = b"",
    contains: bytes | str = b"",
    fields: Sequence[str] | Mapping[str, str] | None = None,
    keys_only: bool = False,
    segment: tuple[int, int] | None = None,
    cut: Cut | str | None = None,
    checkpoint: str | None = None,
    certs_directory: str | os.PathLike[str] | None = None,
    arguments: Sequence[str] = (),
    executable: str | os.PathLike[str] = "telwick",
) -> "BatchScan":
    """Start an unordered scan of a cluster or of an export, with the columns key, value and version.

    endpoints are the --listen addresses of any nodes, not their HTTP addresses, and default to TELWICK_ENDPOINTS.
    contains selects the records whose values contain it.
    fields replaces value by top-level JSON fields. It holds names, or maps them to string, json, int64, uint64, float64 or bool.
    segment is (index, count). checkpoint is from BatchScan.get_checkpoint of a scan with the same selection.
    arguments are further flags of `telwick scan`, such as ["--max-rate", "50000"].
    """
    if isinstance(fields, str) or isinstance(arguments, str):
        raise TypeError("fields or arguments is a str: expected a sequence of them")
    flags = {
        "endpoints": endpoints if endpoints is None or isinstance(endpoints, str) else ",".join(endpoints),
        "from": export,
        "prefix": encode_key(prefix) or None,
        "contains": encode_contains(contains) or None,
        "fields": None if fields is None else _format_fields(fields),
        "keys-only": "true" if keys_only else None,
        "segment": None if segment is None else "{:d}/{:d}".format(*segment),
        "cut": None if cut is None else get_cut_id(cut),
        "resume": None if checkpoint is None else "-",
        "certs-dir": certs_directory,
    }
    options = [f"--{name}={os.fsdecode(value)}" for name, value in flags.items() if value is not None]
    return BatchScan([_find_executable(executable), "scan", *options, *arguments, "--format=arrow"], checkpoint or "")


def _format_fields(fields: Sequence[str] | Mapping[str, str]) -> str:
    """Quoted names keep the white space around them. Those of a sequence, as from "a, b".split(","), should not."""

    def quote_text(text: str) -> str:
        return '"' + text.replace('"', '""') + '"'

    if isinstance(fields, Mapping):
        return ",".join(quote_text(f"{name}:{type_name}") for name, type_name in fields.items())
    return ",".join(quote_text(text) if not text or set(text) & set(',"\r\n') else text for text in fields)


def _find_executable(executable: str | os.PathLike[str]) -> str:
    if (path := shutil.which(executable)) is None:
        raise FileNotFoundError(
            f"scan_batches needs the executable {os.fspath(executable)!r}: put `telwick` from a release archive, "
            "or from `go build ./cmd/telwick`, on PATH, or pass its path as executable"
        )
    return path


class BatchScan:
    """An iterator of pyarrow.RecordBatch, from scan_batches. It ends only after the whole scan, and otherwise raises Error.

    DuckDB, Polars and pyarrow also accept it in place of a table, once.
    """

    def __init__(self, command: Sequence[str], checkpoint: str) -> None:
        try:
            import pyarrow
        except ImportError as error:
            raise ImportError("scan_batches needs pyarrow: run `pip install pyarrow`", name="pyarrow") from error
        self._failure: Error | None = None
        self._is_done = False
        self._first_reader_lock = threading.Lock()  # It is never released.
        self._process_id = os.getpid()
        # The intervals that have been yielded, joined where they are adjacent.
        self._ends_by_start: dict[str, str] = {}
        self._starts_by_end: dict[str, str] = {}
        with ExitStack() as resources, tempfile.TemporaryFile() as checkpoint_file:
            checkpoint_file.write(checkpoint.encode())
            checkpoint_file.seek(0)
            self._messages = resources.enter_context(tempfile.TemporaryFile())
            self._process = subprocess.Popen(command, stdin=checkpoint_file, stdout=subprocess.PIPE, stderr=self._messages)
            self._release = weakref.finalize(self, _stop_process, self._process, self._process_id, resources.pop_all())
        assert self._process.stdout
        try:
            self._reader = pyarrow.ipc.open_stream(_PipeReader(self._process.stdout))
            self._origin = json.loads(self._reader.read_next_batch_with_custom_metadata().custom_metadata["telwick.checkpoint"])
        except (OSError, pyarrow.ArrowException) as error:
            raise self._fail(error) from None
        except BaseException:
            self._release()
            raise
        self.schema: pyarrow.Schema = self._reader.schema

    def __enter__(self) -> "BatchScan":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop the scan. get_checkpoint still works."""
        if not self._is_done:
            self._failure = self._failure or IncompleteScanError("the scan was closed before its end")
        self._release()

    def __iter__(self) -> Iterator["pyarrow.RecordBatch"]:
        if self._is_done:
            raise Error(_SECOND_READ_MESSAGE)
        return self

    def __next__(self) -> "pyarrow.RecordBatch":
        if self._process_id != os.getpid():
            raise Error("the scan belongs to the parent process: call scan_batches in each process")
        while not self._is_done:
            if self._failure:
                raise self._failure
            # An interrupt can lose a part of the stream, so it ends the scan.
            self._failure = IncompleteScanError("the scan was interrupted")
            batch = self._read_batch()
            self._failure = None
            if batch is not None and batch.num_rows:
                return batch
        raise StopIteration

    def _read_batch(self) -> "pyarrow.RecordBatch | None":
        """Return None at the end of a complete scan."""
        import pyarrow

        try:
            batch, metadata = self._reader.read_next_batch_with_custom_metadata()
        except StopIteration:
            if self._process.wait() != 0:
                raise self._fail(None) from None
            for line in self._read_messages().splitlines():
                _logger.warning("%s", line)
            self._is_done = True
            self._release()
            return None
        except (OSError, pyarrow.ArrowException) as error:
            raise self._fail(error) from None
        start, end = metadata["telwick.start"].decode(), metadata["telwick.end"].decode()
        start, end = self._starts_by_end.pop(start, start), self._ends_by_start.pop(end, end)
        self._ends_by_start[start], self._starts_by_end[end] = end, start
        return batch

    def _read_messages(self) -> str:
        self._messages.seek(0)
        return self._messages.read().decode(errors="replace").strip()

    def _fail(self, stream_error: Exception | None) -> Error:
        try:
            exit_code: int | None = self._process.wait(_EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
        message = self._read_messages()
        if exit_code == _EXIT_INVALID:
            self._failure = Error(message, "invalid_argument")
        else:
            cause = f"`telwick scan` ended with status {exit_code}" if exit_code else f"its stream is invalid: {stream_error}"
            self._failure = IncompleteScanError(f"the scan is incomplete: {cause}\n{message}".strip())
        self._release()
        return self._failure

    def get_checkpoint(self) -> str:
        """Return the JSON text that resumes the scan after the batches yielded so far. Save it once they are processed."""
        return json.dumps(self._origin | {"read": [{"start": start, "end": end} for start, end in self._ends_by_start.items()]})

    def read_all(self) -> "pyarrow.Table":
        """Return all batches as one table."""
        import pyarrow

        return pyarrow.Table.from_batches(list(self._read_once()), self.schema)

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        import pyarrow

        stream = self._read_for_library(threading.get_ident())
        close_at_exit(stream, self.close)
        return pyarrow.RecordBatchReader.from_batches(self.schema, stream).__arrow_c_stream__(requested_schema)

    def _read_for_library(self, opening_thread_id: int) -> Iterator["pyarrow.RecordBatch"]:
        import pyarrow

        limiter = ReadAheadLimiter(pyarrow.total_allocated_bytes)
        for batch in self._read_once():
            yield batch
            if threading.get_ident() != opening_thread_id:
                limiter.wait_for_memory(lambda: self._failure is not None)

    def _read_once(self) -> Iterator["pyarrow.RecordBatch"]:
        """A second query, or a second use in one query, would otherwise get only the batches that the first has left."""
        if not self._first_reader_lock.acquire(blocking=False) or self._ends_by_start:
            raise Error(_SECOND_READ_MESSAGE)
        yield from self


class _PipeReader:
    """A file for pyarrow that reads into its pooled memory, which saves a copy and the page faults of a new bytes object."""

    closed = False

    def __init__(self, pipe: IO[bytes]) -> None:
        self._pipe = pipe

    def read(self, size: int) -> bytes:
        return self._pipe.read(size)

    def read_buffer(self, size: int) -> "pyarrow.Buffer":
        import pyarrow

        buffer = pyarrow.allocate_buffer(size)
        return buffer.slice(0, self._pipe.readinto(buffer))  # type: ignore[attr-defined]

    def close(self) -> None:
        pass


def _stop_process(process: subprocess.Popen[bytes], parent_id: int, resources: ExitStack) -> None:
    if parent_id == os.getpid():
        with resources, process:
            process.kill()
