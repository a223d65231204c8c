"""An S3 front as a node of the swarm, and requests to it. curl signs them."""
import json
import os
import shutil
import subprocess
import tempfile

from features.verdict import Event
from load import read
from swarm import Node, Swarm

CURL_TIMED_OUT = 28
PATIENCE_SECONDS = 120


class Front:
    def __init__(self, swarm: Swarm, number: int, *flags: str) -> None:
        self.record, self.addr = swarm.record, f"127.0.0.1:{9000 + number}"
        self.folder = tempfile.mkdtemp(dir=swarm.work)
        program = os.path.join(os.path.dirname(swarm.o.holdfast), "holdfast-s3")
        config = shutil.copy(swarm.config, self.folder)  # Fronts share nothing that a client saves beside its config.
        keys = json.loads(subprocess.check_output([program, "credentials", "--json", "--config", config]))
        self.user = f"{keys['access_key']}:{keys['secret_key']}"
        argv = [program, "--config", config, "--listen", self.addr, *flags]
        listing = dict(id="", role="front", region="", dir=self.folder, addr=self.addr, argv=argv)
        self.node = Node(f"f{number}", listing, os.path.join(swarm.o.dir, "logs"))
        self.node.start()
        self.node.await_port()
        swarm.nodes.append(self.node)

    def request(self, method: str, path: str, body: bytes = b"", header: str = "", *options: str) -> tuple[Event, bytes]:
        argv = ["curl", "--disable", "--silent", "--noproxy", "*", "--max-time", str(PATIENCE_SECONDS), "--request", method,
                "--write-out", "%{http_code} %header{etag}", "--header", "Expect:", *options, f"http://{self.addr}/{path}"]
        if method != "GET":
            argv += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", self.user, "--data-binary", "@-",
                     "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--header", "Content-Type: application/octet-stream"]
        if header:
            argv += ["--header", header]
        call: Event = dict(via=self.node.name, args=f"{method} {path} {header}".strip(), t0=self.record.now())
        with tempfile.NamedTemporaryFile(dir=self.folder) as output:
            done = subprocess.run(argv + ["--output", output.name], input=body, capture_output=True)
            reply = read(output.name) or b""
        status, _, etag = done.stdout.decode().partition(" ")
        call.update(t1=self.record.now(), http=int(status), etag=etag)
        if done.returncode:
            call["hung" if done.returncode == CURL_TIMED_OUT else "broken"] = f"curl exited {done.returncode}"
        if call["http"] >= 400:
            call["error"] = reply[:400].decode(errors="replace")
        return call, reply

    def give_up_after(self, seconds: float, method: str, path: str, body: bytes = b"") -> None:
        self.request(method, path, body, "", "--max-time", str(seconds))
