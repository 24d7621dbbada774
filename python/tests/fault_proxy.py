import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

DISCOVERY_TARGET = "/v1/scan?token=t1.AaAW0FI"

Response = tuple[int, bytes]
Forward = Callable[[], Response]


@contextmanager
def start_proxy(endpoint: str, intercept: Callable[[Forward], Response | None]) -> Iterator[str]:
    """Yield the address of a proxy to endpoint. It sends the result of intercept, or closes the connection on None.

    A client's requests for the cluster ID and for histories are forwarded unchanged.
    """

    class Handler(BaseHTTPRequestHandler):
        def serve_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward() -> Response:
                with closing(HTTPConnection(endpoint)) as connection:
                    headers = {name: value for name, value in self.headers.items() if name == "Telwick-History"}
                    connection.request(self.command, self.path, body or None, headers)
                    reply = connection.getresponse()
                    return reply.status, reply.read()

            is_forwarded = self.path == DISCOVERY_TARGET or self.path.startswith("/v1/histories")
            response = forward() if is_forwarded else intercept(forward)
            if response:
                self.send_response(response[0])
                self.send_header("Content-Length", str(len(response[1])))
                self.end_headers()
                self.wfile.write(response[1])

        do_GET = do_PUT = do_POST = do_DELETE = serve_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
