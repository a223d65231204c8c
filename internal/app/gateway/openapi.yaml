openapi: 3.1.0
info:
  title: Holdfast gateway
  version: "1"
  description: >
    Stores and fetches files by content ID. The gateway checks every byte against the content ID before
    it sends it. If a read fails after the first byte, it breaks the connection short of Content-Length;
    resume with Range.
paths:
  /files:
    post:
      operationId: storeFile
      summary: Store the body as a file
      description: >
        Answers once the swarm has acknowledged the file: every slot is on a distinct host that has passed
        a proof. Storing the same bytes again is safe, and gives the same content ID.
        A private key, or a plain tar that has one, gets 422.
      security:
        - token: []
      parameters:
        - {name: keep, in: query, description: "Stores the file for this term, which the network must allow, and not for good.", schema: {type: string, examples: [7d]}}
      requestBody:
        description: The file itself, of at most 64 TiB, with a length or in chunks; not a form, a part or an encoding of it.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The file is acknowledged.
          headers:
            Location: {description: Where to fetch it., schema: {type: string}}
          content:
            application/json:
              schema:
                type: object
                required: [cid, size, group, offset, hosts]
                properties:
                  cid: {$ref: "#/components/schemas/ContentID"}
                  size: {type: integer, format: int64}
                  term: {type: string, description: Only with keep.}
                  ends: {type: string, format: date-time, description: Until when a file with a term is kept.}
                  group: {type: string, description: The group of the copy that was acknowledged. For logs and audits; a fetch needs only the content ID.}
                  offset: {type: integer, format: int64, description: Where that copy's slots lie on the group's shelves.}
                  hosts: {type: array, items: {type: string}, description: "The IDs of the hosts that proved its slots, by index. Slots move later."}
        "400": {$ref: "#/components/responses/Usage"}
        "401": {$ref: "#/components/responses/Denied"}
        "403": {$ref: "#/components/responses/Denied"}
        "411": {$ref: "#/components/responses/Usage"}
        "413": {$ref: "#/components/responses/Usage"}
        "415": {$ref: "#/components/responses/Usage"}
        "422": {$ref: "#/components/responses/Failed"}
        "500": {$ref: "#/components/responses/Failed"}
        "503": {$ref: "#/components/responses/TryLater"}
  /ipfs/{cid}:
    parameters:
      - {name: cid, in: path, required: true, schema: {$ref: "#/components/schemas/ContentID"}}
      - {name: format, in: query, description: "Asks for the type application/vnd.ipld.raw, as Accept also can. The bytes are the same.", schema: {enum: [raw]}}
      - name: Range
        in: header
        description: One range of bytes. A request for several gets the whole file.
        schema: {type: string, examples: ["bytes=0-1023", "bytes=1024-", "bytes=-512"]}
      - &ifRange {name: If-Range, in: header, description: "The file's ETag. With another, or a date, the answer is the whole file.", schema: {type: string}}
      - &ifMatch {name: If-Match, in: header, description: "ETags, or *.", schema: {type: string}}
      - &ifNoneMatch {name: If-None-Match, in: header, description: "ETags, or *.", schema: {type: string}}
    get:
      operationId: fetchFile
      summary: Fetch a file, or a range of it
      responses: &fetched
        "200": {$ref: "#/components/responses/File"}
        "206": {$ref: "#/components/responses/File"}
        "304": {description: The caller's copy is good; a content ID never names other bytes.}
        "400": {$ref: "#/components/responses/Usage"}
        "404": {$ref: "#/components/responses/NotFound"}
        "406": {$ref: "#/components/responses/Usage"}
        "412": {$ref: "#/components/responses/Usage"}
        "416": {$ref: "#/components/responses/Usage"}
        "500": {$ref: "#/components/responses/Failed"}
        "503": {$ref: "#/components/responses/TryLater"}
    head:
      operationId: findFile
      summary: Learn a file's size, and that its end can be read now
      responses: *fetched
  /names/{name}/{path}:
    parameters:
      - {name: name, in: path, required: true, description: "LABEL~OWNER, or the LABEL of one of the gateway's own operator's. With @N after it, version N, which needs no keeper.", schema: {type: string}}
      - {name: path, in: path, required: true, description: "A key, which may have slashes. One that is empty or ends in a slash gives an index page in HTML.", schema: {type: string}}
      - {name: Range, in: header, description: As for a file., schema: {type: string}}
      - *ifRange
      - *ifMatch
      - *ifNoneMatch
      - {name: If-Unmodified-Since, in: header, description: "A date. Two versions can share a second, so prefer If-Match. If-Modified-Since is disregarded for that reason.", schema: {type: string}}
    get:
      operationId: fetchByName
      summary: Fetch a file of a name's latest version, or a range of it
      description: A file is always application/octet-stream, so that no browser runs it. A cache must ask again each time, with the ETag.
      responses: &named
        "200": {description: The file or the index page.}
        "206": {description: The range.}
        "302": {description: The path is a folder's. Add a slash.}
        "304": {description: The caller's copy is the latest.}
        "400": {$ref: "#/components/responses/Usage"}
        "403": {description: "rclone asked for an index page. It would take a file that cannot be read for a deleted one."}
        "404": {description: "The swarm is sure that there is no such name, or that its latest version has no such path."}
        "410": {description: "The path was stored for a term, which has ended."}
        "412": {$ref: "#/components/responses/Usage"}
        "416": {$ref: "#/components/responses/Usage"}
        "500": {$ref: "#/components/responses/Failed"}
        "503": {$ref: "#/components/responses/TryLater"}
    head:
      operationId: findByName
      summary: Learn a file's size, and that its end can be read now
      responses: *named
  /healthz:
    get:
      operationId: health
      summary: Whether the gateway is running
      responses:
        "200": {description: It is. This says nothing of the swarm.}
  /openapi.yaml:
    get:
      operationId: describe
      summary: This document
      responses:
        "200": {description: This document.}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The token in the gateway's --token-file. A gateway started with --open asks for none, and refuses stores from browsers.
  schemas:
    ContentID:
      type: string
      description: CIDv1 with the raw codec and the BLAKE3 of the file's bytes.
    Error:
      type: object
      required: [code, error]
      properties:
        code: {enum: [failed, usage, not_found, unavailable, busy, denied]}
        cause: {enum: [catalog_lost, secret, expired], description: "The ID is unknown to a catalog that was once lost, and so never answers 404; the body is a key file; or the path's term has ended. Do not retry."}
        error: {type: string, description: What happened and what to do next.}
  responses:
    File:
      description: The file, or the range that was asked for.
      headers:
        ETag: {description: "The content ID in quotes, with .raw after it for that type.", schema: {type: string}}
        Cache-Control: {description: Public and immutable., schema: {type: string}}
        Content-Range: {description: With 206., schema: {type: string}}
      content:
        application/octet-stream: {}
        application/vnd.ipld.raw: {}
    Usage:
      description: The request is wrong; do not repeat it.
      content: &error
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Denied:
      description: No token or a wrong one (401); a gateway that only reads, or an operator over quota (403).
      content: *error
    NotFound:
      description: The swarm is sure that it never acknowledged this content ID for good, and that no term of it is running.
      content: *error
    Failed:
      description: Any other failure (failed).
      content: *error
    TryLater:
      description: Too few good slots or no keeper could be reached (unavailable), or a store was refused (busy).
      headers:
        Retry-After: {description: Seconds., schema: {type: integer}}
      content: *error
