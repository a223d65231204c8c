"""S3 keys that are written more than once: by callers that give up, repeat themselves, race, or send what the front does not know."""
import datetime
import email.utils
import functools
import itertools
import random
import re
import time

from faults import Faults
from features.clients import brief_outage, retry, running
from features.s3 import Front
from features.stories import UNAVAILABLE, Teller, need, outcome, unless_cut_short
from features.verdict import Event, succeeded
from load import KIB, File, digest

BUCKET = "rewrites"

ABANDONED = "P90 a write whose caller has gone does not land over a later one"
SELF_COPY = "P90 a copy of a key onto itself undoes no write"
REPEATED = "P90 a repeated Complete succeeds, and undoes no later write"
LOST_SOURCE = "P90 no write is confirmed from lost bytes"
NOT_UNDERSTOOD = "P95 a request that is not a plain, public write changes no key"
ABORTED = "P95 an upload whose abort was confirmed changes no key"
IN_A_VERSION = "P172 each confirmed write is in some version"
NOT_SPLICED = "P94 a resumed download is of one object"
MODIFIED = "P187 a key that was replaced is not said to be unmodified"
DATED = "P195 an object is dated from the start of its upload"
RULES = [ABANDONED, SELF_COPY, REPEATED, LOST_SOURCE, NOT_UNDERSTOOD, ABORTED, IN_A_VERSION, NOT_SPLICED, MODIFIED, DATED]

LONG_AGO = "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT"
ODD_REQUESTS = [("PUT", "", "Content-Range: bytes 0-2/300"), ("PUT", "?uploads=", ""), ("PUT", "", "x-amz-acl: private"),
                ("PUT", "", LONG_AGO), ("DELETE", "", LONG_AGO)]


class Stories(Teller):
    def __init__(self, chaos: Faults) -> None:
        super().__init__(chaos)
        self.front, self.other, self.frozen = (Front(chaos.swarm, number) for number in (1, 2, 3))
        self.numbers, self.odd_requests = itertools.count(), itertools.cycle(ODD_REQUESTS)
        retry(chaos, lambda: succeeded(self.front.request("PUT", BUCKET)[0]))
        self.name = self.must_put(b"", "--name", BUCKET)["name"]

    def send(self, front: Front, method: str, path: str, body: bytes = b"", header: str = "", *options: str) -> Event:
        call, reply = front.request(method, path, body, header, *options)
        self.record.add("call", op=method, **call)
        return dict(call, confirmed=succeeded(call) and b"<Error>" not in reply, reply=reply)

    def must(self, method: str, path: str, body: bytes = b"", header: str = "", *options: str, front: Front | None = None) -> Event:
        call = self.send(front or self.front, method, path, body, header, *options)
        need(call["confirmed"], call)
        return call

    def new_key(self, data: bytes) -> tuple[str, str]:
        """Returns its path and its ETag."""
        path = f"{BUCKET}/{next(self.numbers)}"
        return path, self.must("PUT", path, data)["etag"]

    def expect_content(self, rule: str, path: str, data: bytes, **evidence: object) -> None:
        self.chaos.wait(.2)  # for a write that is still on its way
        call = self.send(self.other, "GET", path)
        need(call["http"] < 500 and "broken" not in call, call)
        self.expect(rule, outcome(call, call["reply"]), digest(data), path=path, **evidence)

    def begin_upload(self, path: str, data: bytes, front: Front | None = None) -> tuple[str, bytes]:
        """Returns the path and the body of its Complete."""
        upload = re.findall(r"<UploadId>(.+)</UploadId>", self.must("POST", f"{path}?uploads=", front=front)["reply"].decode())[0]
        etag = self.must("PUT", f"{path}?partNumber=1&uploadId={upload}", data, front=front)["etag"]
        parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        return f"{path}?uploadId={upload}", parts.encode()

    def abandon(self, r: random.Random, folder: str) -> None:
        """The later write is a PUT, or a `put --name` of the bytes that the key has."""
        path, _ = self.new_key(data := r.randbytes(300))
        with self.chaos.away([self.frozen.node], "pause"):
            self.frozen.give_up_after(.2, r.choice(["PUT", "DELETE"]), path)
            if r.random() < .5:
                self.must("PUT", path, data := r.randbytes(300))
            else:
                self.must_put(data, "--name", BUCKET, path=path.split("/")[1])
        self.expect_content(ABANDONED, path, data)

    def copy_onto_itself(self, r: random.Random, folder: str) -> None:
        (path, _), data = self.new_key(r.randbytes(300)), r.randbytes(300)
        copy = self.record.spawn(self.send, self.other, "PUT", path, b"", f"x-amz-copy-source: {path}", "--header", "x-amz-metadata-directive: REPLACE")
        self.must("PUT", path, data)
        copy.join()
        self.expect_content(SELF_COPY, path, data)

    def send_odd_request(self, r: random.Random, folder: str) -> None:
        path, _ = self.new_key(data := r.randbytes(300))
        method, query, header = next(self.odd_requests)
        call = self.send(self.front, method, path + query, b"odd" if method == "PUT" else b"", header)
        self.expect_content(NOT_UNDERSTOOD, path, data, request=call["args"])

    def abort_during_complete(self, r: random.Random, folder: str) -> None:
        path, _ = self.new_key(data := r.randbytes(300))
        upload, parts = self.begin_upload(path, r.randbytes(300))
        with self.chaos.away(self.chaos.keepers, "pause"):
            self.front.give_up_after(.2, "POST", upload, parts)
        need(self.must("DELETE", upload)["http"] == 204, upload)
        self.expect_content(ABORTED, path, data)

    def repeat_complete(self, r: random.Random, folder: str) -> None:
        path, _ = self.new_key(b"")
        upload, parts = self.begin_upload(path, r.randbytes(300))
        self.must("POST", upload, parts)
        self.must("PUT", path, data := r.randbytes(300))
        self.expect(REPEATED, self.send(self.front, "POST", upload, parts)["http"], 200, 503)
        self.expect_content(REPEATED, path, data)

    def overlap(self, r: random.Random, folder: str) -> None:
        """It has a bucket to itself, so that there are few versions to read."""
        bucket, confirmed = f"overlap-{next(self.numbers)}", set()

        def put(data: bytes) -> None:
            if self.send(self.front, "PUT", f"{bucket}/key", data)["confirmed"]:
                confirmed.add(digest(data))

        self.must("PUT", bucket)
        self.chaos.together(*[functools.partial(put, r.randbytes(300)) for _ in range(8)])
        for version in range(1, self.must_put(b"", "--name", bucket)["version"] + 1):
            call, files = self.restore(f"{bucket}@{version}")
            need(call["exit"] in (0, 3), call)  # The first version is empty.
            confirmed.discard(files.get("key"))
        self.expect(IN_A_VERSION, len(confirmed), 0, bucket=bucket)

    def resume_download(self, r: random.Random, folder: str) -> None:
        path, etag = self.new_key(r.randbytes(300))
        url = f"/names/{self.name}/{path.split('/')[1]}"
        call, _, first = self.load.http("GET", url)
        need(succeeded(call), call)
        self.must("PUT", path, r.randbytes(300))
        for header, allowed in ("If-Range", 200), ("If-Match", 412):
            for call in (self.send(self.other, "GET", path, b"", f"{header}: {etag}", "--range", "100-"),
                         self.load.http("GET", url, headers={header: first.getheader("ETag"), "Range": "bytes=100-"})[0]):
                need(call["http"] < 500, call)
                self.expect(NOT_SPLICED, call["http"], allowed, header=header, via=call["via"])

    def date_of(self, key: str) -> float:
        listing = self.must("GET", f"{BUCKET}?list-type=2&prefix={key}")["reply"].decode()
        return datetime.datetime.fromisoformat(re.findall(r"<LastModified>(.{19})", listing)[0] + "+00:00").timestamp()

    def replace_at_once(self, r: random.Random, folder: str) -> None:
        path, _ = self.new_key(r.randbytes(300))
        date = email.utils.formatdate(self.date_of(key := path.split("/")[1]), usegmt=True)
        self.must_put(r.randbytes(300), "--name", BUCKET, path=key)
        self.expect(MODIFIED, self.send(self.other, "GET", path, b"", f"If-Modified-Since: {date}")["http"], 200, 503)

    def upload_slowly(self, r: random.Random, folder: str) -> None:
        """A sync would never send a file that was rewritten between the start and the object's date."""
        key, data, began = str(next(self.numbers)), r.randbytes(400 * KIB), time.time()
        if r.random() < .5:
            self.must("PUT", f"{BUCKET}/{key}", data, "", "--limit-rate", "40K")
        else:
            self.must_put(data, "--name", BUCKET, "--rate", "1500kbit", path=key)
        took, late = time.time() - began, self.date_of(key) - began
        self.expect(DATED, late < took / 2, True, seconds_late=late, took=took)  # A client may be slow to start.

    def write_from_lost_bytes(self, r: random.Random) -> None:
        """A copy's source, and an upload's stored part, have lost every slot. A part that waits in its front has the lost source's bytes."""
        source, part, data = (r.randbytes(size) for size in (200 * KIB, 200 * KIB, 300))
        (lost, _), (path, _) = self.new_key(source), self.new_key(data)
        storing = Front(self.chaos.swarm, 4, "--hold-mib", "0")
        upload, parts = self.begin_upload(path, part, storing)
        held_upload = self.begin_upload(held_path := self.new_key(data)[0], source)
        cids = {File(source).cid, File(part).cid}
        with self.chaos.away(self.chaos.keepers, "pause"):  # or a slot could be repaired before the last is destroyed
            for host in self.chaos.hosts:
                self.chaos.damage(r, host, "garble", cids)
        self.await_status(storing=True, sure=True)
        need(self.get(source) == self.get(part) == UNAVAILABLE, "the damage was repaired, or the part was never stored")
        for call in self.send(self.front, "PUT", path, b"", f"x-amz-copy-source: {lost}"), self.send(storing, "POST", upload, parts):
            self.expect(LOST_SOURCE, call["confirmed"], False, request=call["args"])
        self.expect(LOST_SOURCE, outcome(*self.other.request("GET", path)), digest(data))
        confirmed = self.send(self.front, "POST", *held_upload)["confirmed"]
        self.expect(LOST_SOURCE, outcome(*self.other.request("GET", held_path)), digest(source if confirmed else data), confirmed=confirmed)


def play(chaos: Faults) -> None:
    s = Stories(chaos)
    stories = [s.abandon, s.copy_onto_itself, s.send_odd_request, s.repeat_complete, s.overlap, s.resume_download, s.replace_at_once, s.upload_slowly]
    with running(chaos, *[(functools.partial(unless_cut_short, story), 1) for story in stories]):
        chaos.lanes(6, lambda r: brief_outage(chaos, r, chaos.keepers, 1), lambda r: brief_outage(chaos, r, chaos.hosts, 2))
    for _ in range(8):  # It pauses every keeper, so it runs alone.
        unless_cut_short(s.abort_during_complete, chaos.r, "")
    s.write_from_lost_bytes(chaos.r)
