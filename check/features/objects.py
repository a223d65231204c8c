"""Large S3 objects, which lie in parts, while links are cut and disks are lost. Each key is written once."""
import base64
import hashlib
import itertools
import random
import re
from xml.etree import ElementTree

from faults import SILENCES, Faults
from features.clients import brief_outage, phase, retry, running
from features.s3 import Front
from features.verdict import Event, succeeded
from load import KIB, compare

BUCKET = "objects"
PART = 512 * KIB


class Clients:
    def __init__(self, chaos: Faults) -> None:
        self.record, self.numbers = chaos.record, itertools.count()
        self.fronts = [Front(chaos.swarm, number) for number in (1, 2)]
        self.sent: dict[str, bytes] = {}
        self.confirmed: list[str] = []

    @staticmethod
    def new_bytes(r: random.Random) -> bytes:
        return r.randbytes(r.choice([1, 100 * KIB, 200 * KIB, PART, PART + 1, r.randrange(1, 3 * PART)]))

    def new_key(self, kind: str, data: bytes) -> str:
        key = f"{kind}/{next(self.numbers)}"
        self.sent[key] = data
        return key

    def note_write(self, key: str, call: Event, reply: bytes) -> bool:
        confirmed = succeeded(call) and b"<Error>" not in reply
        self.record.add("call", op="write", key=key, size=len(self.sent[key]), confirmed=confirmed, **call)
        if confirmed and not key.startswith("pair/"):
            self.confirmed.append(key)
        return confirmed

    def put(self, r: random.Random, folder: str, key: str = "") -> bool:
        key = key or self.new_key("put", self.new_bytes(r))
        return self.note_write(key, *r.choice(self.fronts).request("PUT", f"{BUCKET}/{key}", self.sent[key]))

    def copy(self, r: random.Random, folder: str) -> None:
        source = r.choice(self.confirmed)
        key = self.new_key("copy", self.sent[source])
        self.note_write(key, *r.choice(self.fronts).request("PUT", f"{BUCKET}/{key}", header=f"x-amz-copy-source: {BUCKET}/{source}"))

    def upload(self, r: random.Random, folder: str) -> None:
        """Sends the first piece with other bytes, and then every piece in a random order. Some uploads are aborted."""
        front, pieces = r.choice(self.fronts), [self.new_bytes(r) for _ in range(r.randint(2, 4))]
        key = self.new_key("upload", b"".join(pieces))
        upload = re.search(r"<UploadId>(.+)</UploadId>", front.request("POST", f"{BUCKET}/{key}?uploads=")[1].decode())
        if not upload:
            return
        etags = {}
        for number, data in [(1, self.new_bytes(r)), *r.sample(list(enumerate(pieces, 1)), len(pieces))]:
            call, _ = front.request("PUT", f"{BUCKET}/{key}?partNumber={number}&uploadId={upload[1]}", data)
            self.record.add("call", op="piece", **call)
            if not succeeded(call):
                return
            etags[number] = call["etag"]
        path = f"{BUCKET}/{key}?uploadId={upload[1]}"
        if r.random() < .2:
            self.record.add("call", op="abort", **front.request("DELETE", path)[0])
            return
        chosen = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etags[number]}</ETag></Part>" for number in sorted(etags))
        self.note_write(key, *front.request("POST", path, f"<CompleteMultipartUpload>{chosen}</CompleteMultipartUpload>".encode()))

    def put_spoiled(self, r: random.Random, folder: str) -> None:
        key = self.new_key("spoiled", self.new_bytes(r))
        checksum = base64.b64encode(hashlib.md5(b"other bytes").digest()).decode()
        call, _ = r.choice(self.fronts).request("PUT", f"{BUCKET}/{key}", self.sent[key], f"Content-MD5: {checksum}")
        self.record.add("call", op="spoiled", **call)

    def delete_pair(self, r: random.Random, folder: str) -> None:
        keys = [self.new_key("pair", r.randbytes(300)) for _ in range(2)]
        if all(self.put(r, folder, key) for key in keys):
            body = "<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>"
            checksum = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
            call, reply = r.choice(self.fronts).request("POST", f"{BUCKET}?delete=", body.encode(), f"Content-MD5: {checksum}")
            self.record.add("call", op="delete", keys=keys, confirmed=succeeded(call) and b"<Error>" not in reply, **call)

    def get(self, front: Front, key: str, first: int = 0, last: int | None = None) -> None:
        call, body = front.request("GET", f"{BUCKET}/{key}", header="" if last is None else f"Range: bytes={first}-{last}")
        want = self.sent[key] if last is None else self.sent[key][first:last + 1]
        self.record.add("call", op="read", key=key, **compare(body if call["http"] < 300 else b"", want), **call)

    def get_any(self, r: random.Random, folder: str) -> None:
        keys = list(self.sent)
        key = r.choice(r.choice([keys, keys[-8:], self.confirmed[-3:]]))
        bounds = sorted(r.randrange(len(self.sent[key])) for _ in range(r.choice([0, 2])))
        self.get(r.choice(self.fronts), key, *bounds)

    def list_objects(self, r: random.Random, folder: str) -> None:
        call, body = r.choice(self.fronts).request("GET", f"{BUCKET}?list-type=2")
        page = ElementTree.fromstring(body if succeeded(call) else "<none/>")
        assert page.findtext("{*}IsTruncated") != "true", "the load has outgrown one page"
        sizes = {item.findtext("{*}Key"): int(item.findtext("{*}Size", "")) for item in page.iterfind("{*}Contents")}
        self.record.add("call", op="list", sizes=sizes, **call)


def silence_hosts(chaos: Faults, r: random.Random) -> None:
    with chaos.some(r, chaos.hosts, r.randint(1, 3)) as hosts:
        chaos.outage(hosts, r.choice(SILENCES + ["cut-large"]), r.uniform(.1, 2))


def harm_disk(chaos: Faults, r: random.Random) -> None:
    how = r.choice(["empty", "delete-some", "truncate", "garble-shelves"])
    with chaos.some(r, chaos.hosts, 1) as hosts:
        chaos.lose_disks(hosts, .1) if how == "empty" else chaos.damage(r, hosts[0], how)
    chaos.wait(1)


def play(chaos: Faults) -> None:
    """After the faults and a deadline for their repair, n-k hosts die, and every key is read."""
    c, r = Clients(chaos), chaos.r
    retry(chaos, lambda: succeeded(c.fronts[0].request("PUT", BUCKET)[0]))
    retry(chaos, lambda: c.put(r, ""))
    fronts = [front.node for front in c.fronts]
    with running(chaos, (c.get_any, .2), (c.get_any, .2), (c.list_objects, .5)):
        with running(chaos, (c.put, 1.5), (c.upload, 2), (c.upload, 2), (c.copy, 2), (c.put_spoiled, 4), (c.delete_pair, 2)):
            chaos.lanes(9, lambda r: brief_outage(chaos, r, fronts, 1), lambda r: chaos.keeper_fault(r, 1),
                        lambda r: silence_hosts(chaos, r), lambda r: harm_disk(chaos, r))
        chaos.wait(6)
    chaos.kill_for_good(r.sample(chaos.hosts, chaos.o.n - chaos.o.k))
    phase(chaos, "final")
    c.list_objects(r, "")
    for key in c.sent:
        c.get(r.choice(c.fronts), key)
