from collections.abc import Sequence


class Error(Exception):
    """A failed request. It changed nothing, unless it is an OutcomeUnknownError, or the HeldError of several keys.

    code is the API's error code, or empty if no node sent one.
    """

    def __init__(self, message: str, code: str = "") -> None:
        super().__init__(message)
        self.code = code


class ConditionFailedError(Error):
    """A key does not meet if_version or if_absent, or an add has failed.

    After a commit, failed_indexes and failure_reasons are as in BatchResult.
    """

    failed_indexes: Sequence[int] = ()
    failure_reasons: Sequence[str] = ()
    response_body = b""


class HeldError(Error):
    """A write would overwrite or delete a key under a legal hold.

    After a batch, failed_indexes and failure_reasons are as in BatchResult. write_batch has applied the other mutations.
    """

    failed_indexes: Sequence[int] = ()
    failure_reasons: Sequence[str] = ()
    response_body = b""


class NotAtomicError(Error):
    """The tag of a commit spans partitions."""


class UnavailableError(Error):
    """No node served the request within the timeout. Repeating it is safe."""


class OutcomeUnknownError(Error):
    """The write may have been applied, or may yet be. Repeating it is a second write."""


class RecoveredError(Error):
    """After the scan started, an unread interval was recovered or every disk was restored, so records may be lost."""


class CutLostError(Error):
    """The cut has expired or was deleted, or the nodes no longer hold it, as after a rolling restart."""


class IncompleteScanError(Error):
    """A scan of scan_batches ended early. Its checkpoint resumes it, unless the message reports lost writes or a lost cut."""


class InvalidPageError(Error):
    """A page contradicts its request, so none of its records was delivered."""


class WrongClusterError(InvalidPageError):
    """The endpoints, a checkpoint and the cluster_id argument do not all name one cluster."""
