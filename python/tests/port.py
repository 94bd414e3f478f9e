"""A real cluster with a real gateway, and a proxy that can break or alter their exchanges."""

import socket
import subprocess
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import urllib3

import tallyport

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
SIDES_KERNEL_DIRECTORY = REPOSITORY_DIRECTORY / "internal/userkernel/testdata/sides"
DEVICE_FLAGS = {"gate-1": [], "gate.2": [], "reefer": ["--kernel", "line-count", "--parameters", "min_c=2&max_c=8"]}


def read_sample(name):
    return (REPOSITORY_DIRECTORY / "samples" / name).read_bytes()


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class Port:
    """The set-up of docs/gateway.md. The users' kernels give the manifest format version 3."""

    def __init__(self, directory):
        self.directory = directory
        self.ca_file = directory / "gw/tls-certificate.pem"
        self.cluster_process = self.gateway_process = None

    def run_command(self, *arguments, input=None):
        return subprocess.run(["./tallyport", *arguments], cwd=self.directory, input=input, stdout=subprocess.PIPE, text=True, check=True).stdout

    def start(self):
        kernel_directory = REPOSITORY_DIRECTORY / "examples/kernels/line-count"
        arguments = ["./tallyport", "dev", "--directory", "port", "--workers", "7", "--kernel", kernel_directory, "--kernel", SIDES_KERNEL_DIRECTORY]
        self.cluster_process = subprocess.Popen(arguments, cwd=self.directory, stdout=subprocess.PIPE, text=True)
        assert any(line.startswith("ready") for line in self.cluster_process.stdout)
        self.manifest = tallyport.load_manifest(self.directory / "port/consortium.toml")
        address = f"127.0.0.1:{find_free_port()}"
        self.url = f"https://{address}"
        self.run_command("gateway", "init", "--directory", "gw", "--manifest", "port/consortium.toml", "--owner", "owner0", "--listen-address", address)
        self.tokens = {name: self.run_command("gateway", "add", "--config", "gw/gateway.toml", "--name", name, *flags) for name, flags in DEVICE_FLAGS.items()}
        device_list = self.run_command("gateway", "list", "--config", "gw/gateway.toml")
        self.run_command("device", "enroll", "--config", "port/owners/0/seat.toml", "--csv", "-", input=device_list)
        self.start_gateway()
        self.create_client().submit(tallyport.Job(read_sample("reefer.csv"), "line-count"))

    def start_gateway(self):
        self.gateway_process = subprocess.Popen(["./tallyport", "gateway", "run", "--config", "gw/gateway.toml"], cwd=self.directory)

    def stop(self):
        for process in (self.gateway_process, self.cluster_process):
            if process is not None:
                process.terminate()
                process.communicate()

    def create_client(self, device="gate-1", url=None, manifest=None):
        return tallyport.Gateway(url or self.url, self.tokens[device], manifest or self.manifest, ca_file=self.ca_file)

    @contextmanager
    def run_proxy(self, handle_request, manifest=None):
        """Yield a client of a proxy. handle_request(method, path, forward) returns a status and a body, or None to drop the connection."""
        pool, gateway_url = urllib3.PoolManager(ca_certs=str(self.ca_file), retries=20), self.url

        class Handler(BaseHTTPRequestHandler):
            def serve_request(self):
                request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

                def forward(path=self.path, body=request_body, token=None):
                    headers = {"Authorization": f"Bearer {token.strip()}" if token else self.headers["Authorization"]}
                    response = pool.request(self.command, gateway_url + path, body=body, headers=headers)
                    return response.status, response.data

                if response := handle_request(self.command, self.path, forward):
                    self.send_response(response[0])
                    self.end_headers()
                    self.wfile.write(response[1])

            do_GET = do_POST = serve_request  # noqa: N815

        with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            try:
                yield self.create_client(url=f"http://127.0.0.1:{server.server_port}", manifest=manifest)
            finally:
                server.shutdown()
