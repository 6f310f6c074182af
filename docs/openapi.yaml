openapi: 3.1.0
info:
  title: fedcat
  version: "1"
  summary: A transactional federated table catalog.
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Any node takes any request. Reads under `/v1` are linearizable, except for `/v1/node`, `/v1/nodes`, a table's `activity`
    and the pools' reports in `/v1/health`, which tell what one node believes. A node that reaches no
    majority answers 503 within 2 seconds. `promises.md` states exactly what each answer promises.

    Input is strict: any encoding but UTF-8, an unknown or repeated key, a missing one, or a fraction in place of an integer is `malformed`.
    Replies may gain keys, so skip those that you do not know. A key that is not required is left out when its value is
    0, false or empty. Integers take 64 bits.

    Every reply from a catalog names it in `Fedcat-Catalog`: its id, a hyphen, and the version with which its last restore
    began, or 0. Send that tag with each request, or `?` until you know it. A node of any other catalog then answers 421
    `other_catalog` before it looks at anything else, and a node that does not know its catalog yet answers 503, except under
    `/v1/node`. A request without the header is taken by whichever catalog listens at that address.

    A client names the newest format level that it supports in `Fedcat-Level`, and without that header counts as level 11. What
    it would misread is refused with 404 `unknown_route`, and so is every request that names a level below 17. A `level` that a reply leaves out is 11. See `upgrading.md`.

    A request with `Fedcat-Catalog` may also carry `Fedcat-Nodes`, with any value. Its reply then lists the nodes' URLs.

    A node with security speaks only `https`. Every operation but those marked open may then also answer 401
    `unauthenticated` or 403 `forbidden`, with a `Problem`. To a write that is no refusal: an earlier attempt may have
    applied. `security.md` says which grant each operation needs.
servers:
  - url: http://127.0.0.1:7400
security: [{credential: []}]
tags:
  - {name: cuts, description: What a query needs to scan tables at one version.}
  - {name: tables, description: "Commits, listing and history."}
  - {name: claims, description: The fenced right to write to a source or to move rows from it.}
  - {name: pins, description: "Named pins, the horizon and the catalog clock."}
  - {name: access, description: "Access keys and grants; see security.md."}
  - {name: cluster, description: "Voters, and one node's own state."}

paths:
  /v1/tables/{table}/cut:
    get:
      operationId: getTableCut
      tags: [cuts]
      summary: A cut of one table.
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Pin"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Nodes"
      responses:
        "200":
          description: The table, at a version that includes every commit saved before this request was sent.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Fedcat-Nodes: {$ref: "#/components/headers/Nodes"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TableCut"}
              example:
                version: 9
                pinned_for_ms: 600000
                name: tidewater.shipment_events
                id: 1
                changed_at: 3
                schema:
                  id: 1
                  columns: [{id: 1, name: event_id, type: long, key: true}]
                sources:
                  - name: log
                    kind: log
                    location: /data/log
                    field_offset: 0
                    mapping: [{column: 1, name: event_id, since: 1, exposed: true}]
                    bounds: {type: lanes, start: [60, 0], end: [100, 0]}
                  - name: files
                    kind: files
                    location: /data/files
                    field_offset: 0
                    mapping: [{column: 1, name: "1", since: 1, exposed: true}]
                    bounds:
                      type: files
                      manifests: [{path: t2-a.avro, rows: 60, schema_id: 1}]
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cut:
    get:
      operationId: getCut
      tags: [cuts]
      summary: A cut of several tables at one version.
      description: |
        With `Accept: application/vnd.fedcat.cut.v2` the reply is binary, and leaves out what the client holds already.
        See `model/README.md`. There a missing table is marked absent; in JSON it is `unknown_table`. A cut at a named
        pin is always JSON.
      parameters:
        - name: table
          in: query
          required: true
          description: Once for each table. For a binary cut, `name@changed_at` names the cut that the client holds.
          schema:
            type: array
            minItems: 1
            maxItems: 128
            uniqueItems: true
            items: {type: string, pattern: '^[A-Za-z_]\w{0,127}\.[A-Za-z_]\w{0,127}(@\d+)?$'}
          example: [tidewater.shipment_events, tidewater.ports]
        - $ref: "#/components/parameters/Pin"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Nodes"
      responses:
        "200":
          description: The tables, in the order asked for.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Fedcat-Nodes: {$ref: "#/components/headers/Nodes"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cut"}
            application/vnd.fedcat.cut.v2: {}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/BelowHorizon"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables:
    get:
      operationId: listTables
      tags: [tables]
      summary: One page of tables, in the order of their names.
      parameters:
        - {name: namespace, in: query, description: Only this namespace., schema: {$ref: "#/components/schemas/Identifier"}}
        - {name: per_namespace, in: query, description: 'Only the first table of each namespace, in order to list the namespaces.', schema: {type: integer, minimum: 1, maximum: 1}}
        - {name: defined_after, in: query, description: 'Only the tables whose `schema_id` is above this version: those created or defined anew since.', schema: {type: integer, format: int64, minimum: 0}}
        - {name: changed_after, in: query, description: 'Only the tables whose `changed_at` is above this version.', schema: {type: integer, format: int64, minimum: 0}}
        - {name: after, in: query, description: The last table of the page before., schema: {$ref: "#/components/schemas/TableName"}}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: The page. Each page is read at its own version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TableList"}
              example:
                version: 9
                tables: [{name: tidewater.shipment_events, id: 1, changed_at: 3, schema_id: 1, columns: 1, sources: 2}]
                more: false
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/health:
    get:
      operationId: listHealth
      tags: [tables]
      summary: The health of one page of tables, from the catalog and from the reports that this node has received.
      parameters:
        - {name: namespace, in: query, description: Only this namespace., schema: {$ref: "#/components/schemas/Identifier"}}
        - {name: after, in: query, description: The last table of the page before., schema: {$ref: "#/components/schemas/TableName"}}
        - $ref: "#/components/parameters/Limit"
      responses: &healthList
        "200":
          description: The tables that the caller may read.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HealthList"}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/health/troubled:
    get:
      operationId: listTroubledTables
      tags: [tables]
      summary: The tables that are failing, unattended, stale or late, in that order.
      description: A node looks for them every second, or as rarely as every minute if there are many tables.
      parameters: [$ref: "#/components/parameters/Limit"]
      responses: *healthList

  /v1/reports:
    post:
      operationId: report
      tags: [tables]
      summary: Tell this node what a worker pool has found in its tables' stores.
      description: >-
        The node keeps the report in memory for 20 seconds, and passes it to no other. It ignores tables whose `pool` claim
        has another holder, or another principal than the sender.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PoolReport"}
      responses:
        "200":
          description: The report was taken.
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/history:
    get:
      operationId: getHistory
      tags: [tables]
      summary: Who changed a table, under which token; or wait for its next change.
      description: |
        Without `after`, these are the table's last commits, of all or of those `before` a version. With `after`, they
        are its first commits after that version. To follow a table, ask again after the reply's `through`.
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Limit"
        - {name: before, in: query, description: Not with `after`., schema: {$ref: "#/components/schemas/Version"}}
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Version"}}
        - name: wait_ms
          in: query
          description: With `after`, how long to wait if there is no such commit yet. The list is empty if none comes.
          schema: {type: integer, minimum: 0, maximum: 60000}
      responses:
        "200":
          description: Consecutive commits, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/History"}
              example:
                through: 9
                entries:
                  - version: 3
                    clock_ms: 5120
                    author: mover-7
                    changes: [{type: hand_off, token: 2, summary: 60 rows from log to files}]
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/BelowHorizon"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/progress:
    get:
      operationId: listProgress
      tags: [tables]
      summary: The notes in which a table's ingests and inboxes record how far they have come.
      description: It is refused while the table is in quarantine.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: The notes, in the order of their ids.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ProgressList"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/row-counts:
    get:
      operationId: getRowCounts
      tags: [tables]
      summary: How many positions of a table need have no row, by which `fedcat verify` tells a deletion from a gap.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: The counts. They only grow.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RowCounts"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/schemas:
    get:
      operationId: getSchemas
      tags: [tables]
      summary: The last 20 schemas that a table has had from the horizon on, and who set each.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: The schemas, newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SchemaHistory"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/activity:
    get:
      operationId: getActivity
      tags: [tables]
      summary: A table's hand-off lag and refused commits, as this node has seen them since it started.
      description: It is for people. A node keeps the last 256 refusals of all tables together, and samples the lag.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: What the node has seen.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Activity"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/commits:
    post:
      operationId: commit
      tags: [tables]
      summary: Change one or more tables, as one new version or not at all.
      description: The receipt is `committed`.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Commit"}
            examples:
              create:
                value:
                  author: ana
                  changes:
                    - type: create_table
                      table: tidewater.shipment_events
                      columns: [{name: event_id, type: long, key: true}]
                      sources:
                        - {name: log, kind: log, location: /data/log, lanes: 2}
                        - {name: files, kind: files, location: /data/files}
              hand_off:
                value:
                  author: mover-7
                  changes:
                    - type: hand_off
                      table: tidewater.shipment_events
                      source: log
                      token: 2
                      schema_id: 1
                      ranges: [{lane: 0, from: 0, to: 60}]
                      into: {type: files, source: files, manifest: t2-a.avro, rows: 60}
              add_column:
                value:
                  author: ana
                  changes:
                    - type: alter
                      table: tidewater.shipment_events
                      schema_id: 1
                      edits: [{op: add, column: weight, type: "decimal(9,2)"}]
      responses: &outcomes
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Forgotten"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/IdReused"}
        "503": {$ref: "#/components/responses/Undecided"}

  /v1/tables/{table}/claims:
    get:
      operationId: listClaims
      tags: [claims]
      summary: A table's live claims, in the order of their tokens.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: The claims.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ClaimList"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/claims:
    post:
      operationId: acquireClaim
      tags: [claims]
      summary: Ask for a claim, or take one over.
      description: The receipt is `granted`.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AcquireClaim"}
            example: {table: tidewater.shipment_events, source: log, kind: move, lanes: 0-1, holder: mover-7, ttl_ms: 15000}
      responses: *outcomes

  /v1/claims/renew:
    post:
      operationId: renewClaims
      tags: [claims]
      summary: Give each of these claims that is still live its full lifetime again.
      description: The receipt is `renewed`, and names the others.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RenewClaims"}
            example: {tokens: [2]}
      responses: *outcomes

  /v1/claims/release:
    post:
      operationId: releaseClaim
      tags: [claims]
      summary: End a live claim.
      description: The receipt is `released`.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReleaseClaim"}
            example: {token: 2}
      responses: *outcomes

  /v1/pins:
    get:
      operationId: listPins
      tags: [pins]
      summary: The live named pins, in the order of their names.
      responses:
        "200":
          description: The pins.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PinList"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: takePin
      tags: [pins]
      summary: Hold a version under a name, for a long job or to read an older version.
      description: The receipt is `pinned`. Read the version by passing `pin` when you ask for a cut.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TakePin"}
            example: {name: month-end, version: 3, holder: billing, ttl_ms: 3600000}
      responses: *outcomes

  /v1/pins/renew:
    post:
      operationId: renewPin
      tags: [pins]
      summary: Make a live pin last at least this long from now. It never shortens one.
      description: The receipt is `pinned`.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RenewPin"}
            example: {name: month-end, ttl_ms: 3600000}
      responses: *outcomes

  /v1/pins/release:
    post:
      operationId: releasePin
      tags: [pins]
      summary: End a live pin, and with it the protection of the cuts that were read through it.
      description: The receipt is `released`.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReleasePin"}
            example: {name: month-end}
      responses: *outcomes

  /v1/tables/{table}/retention:
    get:
      operationId: getRetention
      tags: [pins]
      summary: What the collector must keep of a table's stores.
      description: It covers dropped tables of this name, and detached sources, for as long as the horizon does. Then it lists them as `departed`.
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: What the versions from the horizon to the newest use.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Retention"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tables/{table}/retention-update:
    get:
      operationId: getRetentionUpdate
      tags: [pins]
      summary: What a table's versions use since an earlier answer, for a collector that remembers its answers.
      description: |
        The catalog reads only the commits after `since`. If the answer's `since` is above its horizon, keep also what your
        earlier answers name, until the horizon reaches their `version`. Otherwise the answer is complete, and replaces them.
        That happens when the table's sources have changed. Start again from 0 if the `catalog_id` changes.
      parameters:
        - $ref: "#/components/parameters/Table"
        - {name: since, in: query, description: The `version` of the last answer., schema: {$ref: "#/components/schemas/Version"}}
      responses:
        "200":
          description: What the versions from `since` to the newest use.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RetentionUpdate"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/stream:
    get:
      operationId: openCallStream
      tags: [cuts]
      summary: Turn this connection into a call stream, which carries cuts and writes as frames.
      description: "Send `Connection: upgrade` and `Upgrade: fedcat-stream-2`. model/README.md specifies the frames."
      responses:
        "101": {description: The connection is now a call stream.}
        "400": {$ref: "#/components/responses/Malformed"}

  /v1/clock:
    get:
      operationId: getClock
      tags: [pins]
      summary: The newest version, the catalog clock, the horizon and the caller's principal.
      parameters:
        - {name: scopes, in: query, description: Also say what the caller may read., schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Clock"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/access:
    get:
      operationId: getAccess
      tags: [access]
      summary: The access keys and grants that are the caller's own, or that it may change.
      responses:
        "200":
          description: The keys, without their secrets, and the grants.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AccessList"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: changeAccess
      tags: [access]
      summary: Add and remove access keys and grants, all together or not at all.
      description: |
        The receipt is `access_changed`. A grant needs `admin` on its scope, and a key needs it on `*`. The caller makes
        a key's secret, `fedcat_key_` and 32 random bytes in unpadded base64url, and sends only its hash.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeAccess"}
            example: {add_grants: [{to: "group:analysts", privilege: read, scope: tidewater}]}
      responses: *outcomes

  /v1/backup:
    get:
      operationId: getBackup
      tags: [cluster]
      summary: A backup that holds every commit saved before this request.
      description: It needs `admin` on `*`. `fedcat backup show` tells whether a file is whole.
      responses:
        "200":
          description: The backup, as `fedcat backup restore` takes it.
          content:
            application/octet-stream: {}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restores:
    get:
      operationId: listRestores
      tags: [cluster]
      summary: The restores that this catalog has been through, and a page of the tables in quarantine.
      description: It needs `admin` on `*`.
      parameters:
        - {name: after, in: query, description: The last table of the page before., schema: {$ref: "#/components/schemas/TableName"}}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: The restores, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RestoreList"}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restores/lift:
    post:
      operationId: liftQuarantine
      tags: [cluster]
      summary: Let workers at restored tables again. Check first that their stores hold all that they name.
      description: The receipt is `released`. It needs `admin` on each table.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LiftQuarantine"}
            example: {tables: [tidewater.shipment_events]}
      responses: *outcomes

  /v1/backup/record:
    post:
      operationId: recordBackup
      tags: [cluster]
      summary: Have collectors free nothing that a backup names, until a newer one is recorded.
      description: >-
        Send it without a version, take the backup, make it durable, and send it again with the backup's version.
        The receipt is `released`. It needs `admin` on the whole catalog, and format level 12.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RecordBackup"}
            example: {version: 1}
      responses: *outcomes

  /v1/backup/release:
    post:
      operationId: releaseBackup
      tags: [cluster]
      summary: Let collectors free what the newest backup names.
      description: The receipt is `released`. It needs `admin` on the whole catalog, and format level 12.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReleaseBackup"}
            example: {}
      responses: *outcomes

  /v1/departures/forget:
    post:
      operationId: forgetDeparture
      tags: [cluster]
      summary: Say that nothing is left to free of a departed source, so that its store may be retired.
      description: The receipt is `released`. It needs `write` on the table, and changes nothing if the table's retention does not list the source.
      parameters: [$ref: "#/components/parameters/RequestId"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ForgetDeparture"}
            example: {table: tidewater.shipment_events, version: 42, source: rows}
      responses: *outcomes

  /v1/voters:
    get:
      operationId: listVoters
      tags: [cluster]
      summary: The voters, as a majority has confirmed them.
      responses:
        "200": {$ref: "#/components/responses/Voters"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/voters/{voter}:
    put:
      operationId: addVoter
      tags: [cluster]
      summary: Make a running node a voter, once it has caught up. Adding a voter again changes nothing.
      parameters:
        - {name: voter, in: path, required: true, schema: {$ref: "#/components/schemas/Member"}}
        - &votersAsOf
          name: as_of
          in: query
          description: >-
            From a listing of the voters. The change gets 409 if they have changed since, or if another request has since found
            nothing to change, so a copy that arrives late undoes nothing. Without it, the node's own listing counts. The node
            drops a request whose connection has closed by the time of that listing.
          schema: {type: integer, format: int64, minimum: 1}
      responses: &voterChange
        "200": {$ref: "#/components/responses/Voters"}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeVoter
      tags: [cluster]
      summary: Remove a voter, which may be down or be the leader. Removing it again changes nothing.
      parameters:
        - {name: voter, in: path, required: true, description: Its name., schema: {type: string, pattern: '^[\w-]{1,63}$'}}
        - *votersAsOf
      responses: *voterChange

  /v1/upgrade:
    post:
      operationId: raiseLevel
      tags: [cluster]
      summary: Raise the format level, for good. It gets 409 unless every voter and read replica answers and supports that level.
      parameters:
        - {name: level, in: query, description: The default is the newest that the node supports., schema: {type: integer, minimum: 11}}
      responses:
        "200": {$ref: "#/components/responses/Clock"}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes:
    get:
      operationId: listNodes
      tags: [cluster]
      summary: The nodes that this one knows of, each with its status if it answers in half a second. It needs no majority.
      responses:
        "200":
          description: The nodes, in the order of their names.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NodeList"}

  /v1/node:
    get:
      operationId: getNode
      tags: [cluster]
      summary: What this node knows by itself. It needs no majority, and no majority has confirmed it.
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}

  /v1/node/vouch:
    post:
      operationId: vouch
      tags: [cluster]
      summary: Tell a waiting node that the disks it can reach hold everything that was ever saved.
      description: If that is untrue, saved commits are lost; see promise 9.3. A node that is not waiting ignores it.
      responses: &nodeCommand
        "200": {$ref: "#/components/responses/NodeStatus"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/node/snapshot:
    post:
      operationId: snapshot
      tags: [cluster]
      summary: Write a snapshot now. The log is truncated up to the snapshot before it.
      responses: *nodeCommand

  /:
    get:
      operationId: getConsole
      security: []
      tags: [cluster]
      summary: The web console.
      responses:
        "200":
          description: Its page.
          content:
            text/html: {}

  /console/{file}:
    get:
      operationId: getConsoleFile
      security: []
      tags: [cluster]
      summary: One of the console's files.
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content: {text/html: {}, text/css: {}, text/javascript: {}, image/svg+xml: {}}
        "404":
          description: "`unknown_route`."
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Problem"}

  /healthz:
    get:
      operationId: getHealth
      security: []
      tags: [cluster]
      summary: Whether the process lives.
      responses:
        "200":
          description: The node's status, or with security, an empty object.
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/NodeStatus", {type: object, maxProperties: 0}]}

  /readyz:
    get:
      operationId: getReadiness
      security: []
      tags: [cluster]
      summary: Whether this node can serve a cut now.
      responses:
        "200":
          description: Where the catalog stands, or with security, an empty object.
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/Clock", {type: object, maxProperties: 0}]}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [cluster]
      summary: This node's metrics, in Prometheus's text format. The catalog's own begin with `fedcat_`.
      responses:
        "200":
          description: The metrics.
          content:
            text/plain: {}

components:
  securitySchemes:
    credential: {type: http, scheme: bearer, description: "An access key's secret, or a JWT of the OIDC provider."}

  parameters:
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: The `ETag` of a fresh JSON cut that the client holds of the same tables.
      schema: {type: string}
    Table: {name: table, in: path, required: true, schema: {$ref: "#/components/schemas/TableName"}}
    Pin:
      name: pin
      in: query
      description: Read at this named pin's version. Only such cuts may be older than earlier ones.
      schema: {$ref: "#/components/schemas/Text"}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    RequestId:
      name: Idempotency-Key
      in: header
      description: |
        Makes the request safe to retry: send the same request under the same id, to any node, and get the first
        outcome. Without one the node makes an id, which is of no use if the reply is lost.
      schema: {$ref: "#/components/schemas/RequestId"}
    Nodes: {name: Fedcat-Nodes, in: header, description: Any value asks for the nodes' URLs. It needs `Fedcat-Catalog` beside it., schema: {type: string}}

  headers:
    ETag:
      description: |
        On a fresh cut in JSON. It stays the same while none of the tables changes. With `Accept-Encoding: gzip`, such a
        cut is compressed if its tables are small and are being asked for often.
      schema: {type: string}
    RequestId:
      description: The id that the request was sent under, or was given.
      required: true
      schema: {$ref: "#/components/schemas/RequestId"}
    Clock:
      description: A recent reading of the catalog clock, for making the next id.
      required: true
      schema: {type: integer, format: int64, minimum: 0}
    Leader:
      description: The leader's URL. Writes sent there save a hop.
      schema: {type: string, format: uri}
    Nodes:
      description: If the request asked, the nodes between commas, each as `URL[;zone=NAME][;share=N]`. See model/README.md.
      schema: {type: string}

  responses:
    NotModified:
      description: |
        A fresh cut, whose tables are those that the client holds. It keeps every promise of a cut, and is pinned anew.
        The client must take the version and the pin from the headers, and not from the body that it holds.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        Fedcat-Version: {description: The cut's version., schema: {type: integer}}
        Fedcat-Pinned-For-Ms: {description: The cut's `pinned_for_ms`., schema: {type: integer}}
    Saved:
      description: A majority holds it. Every cut asked for from now on includes it.
      headers: &outcomeHeaders
        Idempotency-Key: {$ref: "#/components/headers/RequestId"}
        Fedcat-Clock: {$ref: "#/components/headers/Clock"}
        Fedcat-Leader: {$ref: "#/components/headers/Leader"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Saved"}
          example: {outcome: saved, receipt: {type: committed, version: 3}}
    Refused:
      description: No attempt under this id took effect, and none will. The status is 409 whatever the code.
      headers: *outcomeHeaders
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Refused"}
          example: {outcome: refused, code: claim_ended, message: "expected a live claim; found that token 2 has ended"}
    Forgotten:
      description: The id is too old to be remembered. No retry will tell its outcome, and none will take effect.
      headers: *outcomeHeaders
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Unknown"}
          example: {outcome: unknown, id: 5120-mover-7-41, forgotten: true, message: the id is too old to be remembered}
    Undecided:
      description: "`unavailable` or `overloaded`. The outcome is unknown: it may yet apply. Retry under the same id."
      content: &problem
        application/json:
          schema: {$ref: "#/components/schemas/Problem"}
    Unavailable: {description: "`unavailable` or `overloaded`. Retry, on any node.", content: *problem}
    Malformed: {description: "`malformed`. This attempt changed nothing.", content: *problem}
    TooLarge: {description: "`too_large`. This attempt changed nothing. A body may have 4 MiB, or 16 KiB if it is about a pin.", content: *problem}
    IdReused: {description: "`id_reused`: the id belongs to a different request. Or `level_too_low`. Nothing changed.", content: *problem}
    NotFound: {description: "`unknown_table` or `unknown_pin`.", content: *problem}
    Conflict: {description: "`future_version`, `quarantined` or `bad_membership`.", content: *problem}
    BelowHorizon: {description: "`below_horizon`: some of the commits asked for are no longer known. Or `restored`.", content: *problem}
    Voters:
      description: The voters.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Voters"}
          example:
            leader: a@10.0.0.1:7400:7401
            voters: ["a@10.0.0.1:7400:7401", "b@10.0.0.2:7400:7401", "c@10.0.0.3:7400:7401"]
    NodeStatus:
      description: The node's status.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/NodeStatus"}
    Clock:
      description: Where the catalog stands.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Clock"}
          example: {version: 9, clock_ms: 7300, horizon: 0, retention_ms: 600000, principal: ana}

  schemas:
    # ---- Scalars
    Identifier: {type: string, pattern: '^[A-Za-z_]\w{0,127}$'}
    TableName: {type: string, pattern: '^[A-Za-z_]\w{0,127}\.[A-Za-z_]\w{0,127}$', examples: [tidewater.shipment_events]}
    Text: {type: string, minLength: 1, maxLength: 1024, description: Printable text.}
    Number: {type: integer, format: int64, minimum: 0}
    Version: {type: integer, format: int64, minimum: 0, description: "One number for the whole catalog, raised by every commit."}
    SchemaId: {type: integer, format: int64, description: "The version that last changed the table's columns, mappings or sources."}
    Token: {type: integer, format: int64, description: A claim's token. It is higher than that of every earlier claim.}
    ClockMs: {type: integer, format: int64, minimum: 0, description: "Milliseconds on the catalog clock, which starts at 0."}
    TtlMs: {type: integer, format: int64, minimum: 1, maximum: 86400000}
    SnapshotId: {type: integer, format: int64, description: An Iceberg snapshot id.}
    Lane: {type: integer, minimum: 0}
    LaneVector: {type: array, maxItems: 65536, items: {$ref: "#/components/schemas/Number"}, description: A number for each lane.}
    LaneSet: {type: string, pattern: '^(\d+(-\d+)?(,\d+(-\d+)?)*)?$', examples: ["0-63,70"]}
    SourceKind: {type: string, enum: [log, rows, files]}
    ClaimKind:
      type: string
      enum: [write, move, pool, edit]
      description: "`write`: publish, correct, take rows in, or fold. `move`: seal and hand off. `edit`: edit rows; it is taken on the table's first own file store."
    ColumnType:
      type: string
      pattern: '^(boolean|int|long|float|double|date|time|timestamp|timestamptz|string|uuid|binary|decimal\(\s*\d+\s*,\s*\d+\s*\)|(list|map|struct)\s*<.*>)$'
    Member:
      type: string
      pattern: '^[\w-]{1,63}@[\w.-]{1,253}:\d{1,5}:\d{1,5}$'
      description: "`name@host:httpPort:peerPort`"
    RequestId:
      type: string
      pattern: '^\d{1,18}-[\w-]{1,64}$'
      description: |
        `<born>-<nonce>`: a recent reading of the catalog clock, and a nonce that no other request uses. A reading that is
        more than a minute ahead is `malformed`.
      examples: [5120-mover-7-41]

    # ---- Cuts
    Cut:
      type: object
      required: [version, pinned_for_ms, tables]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        pinned_for_ms: &pinnedFor
          {type: integer, format: int64, minimum: 0, description: "How long its data is sure to stay, counted from when the cut was asked for."}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
    TableCut:
      description: A cut of one table, with the table's keys beside its own.
      type: object
      required: [version, pinned_for_ms, name, id, changed_at, schema, sources]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        pinned_for_ms: *pinnedFor
        name: {$ref: "#/components/schemas/TableName"}
        id: {$ref: "#/components/schemas/Number"}
        changed_at: {$ref: "#/components/schemas/Version"}
        schema: {$ref: "#/components/schemas/Schema"}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        catalog_id: {$ref: "#/components/schemas/CatalogId"}
    Table:
      type: object
      required: [name, id, changed_at, schema, sources]
      properties:
        name: {$ref: "#/components/schemas/TableName"}
        id: {$ref: "#/components/schemas/Number", description: "Never reused, even when the name is."}
        changed_at: {$ref: "#/components/schemas/Version", description: The version at which the table last changed.}
        schema: {$ref: "#/components/schemas/Schema"}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        catalog_id: {$ref: "#/components/schemas/CatalogId"}
    Schema:
      type: object
      required: [id, columns]
      properties:
        id: {$ref: "#/components/schemas/SchemaId"}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        upsert: {$ref: "#/components/schemas/Upsert"}
        layout: {$ref: "#/components/schemas/RowLayout"}
    RowLayout:
      description: How workers arrange the rows in the table's files. No answer depends on it.
      type: object
      properties:
        partition_by:
          type: array
          maxItems: 8
          items:
            type: object
            required: [column, transform]
            properties:
              column: {type: integer, description: Its id.}
              transform: {enum: [identity, hour, day, month, year]}
        sort_by: {type: array, maxItems: 8, items: {type: integer}, description: The ids of columns.}
    Upsert:
      description: Only a keyed table has it. Each cut then shows at most one row for each key, and a publish needs an edit before it in its commit.
      type: object
      required: [order_by, format, remember_deletes]
      properties:
        order_by: {type: array, maxItems: 4, items: {type: integer}, description: "The ids of the columns that tell a record's order."}
        format: {enum: [plain, debezium]}
        remember_deletes: {type: integer, description: How many of the latest deletes a replay cannot undo.}
        nulls: {enum: [kept, no_defaults]}
    Column:
      type: object
      required: [id, name, type, key]
      properties:
        id: {type: integer, description: It survives renames and is never reused in its table.}
        name: {$ref: "#/components/schemas/Identifier"}
        type: {$ref: "#/components/schemas/ColumnType"}
        key: {type: boolean, description: Key columns are never null and cannot be dropped.}
        inner_ids: {type: array, items: {type: integer}, description: "The field ids of what lies in a nested type, each before those inside it."}
    Source:
      type: object
      required: [name, kind, location, field_offset, mapping, bounds]
      properties:
        name: {$ref: "#/components/schemas/Identifier"}
        kind: {$ref: "#/components/schemas/SourceKind"}
        location: {$ref: "#/components/schemas/Text", description: Where to find the store. The catalog never opens it.}
        field_offset: {type: integer, description: How many field numbers the store had used before it was attached.}
        mapping:
          description: One field for each column, in the schema's order.
          type: array
          items: {$ref: "#/components/schemas/Field"}
        bounds:
          oneOf: [$ref: "#/components/schemas/LaneBounds", $ref: "#/components/schemas/FileBounds"]
        marks:
          description: Only a log has any. They are in the schema's order, and a column without one is mapped throughout.
          type: array
          items: {$ref: "#/components/schemas/Mark"}
        move: {$ref: "#/components/schemas/MovePolicy"}
        bad_records: {$ref: "#/components/schemas/BadRecords"}
        new_fields:
          description: What becomes of the fields of a log that no column reads. Only a client of format level 18 gets a table that has it.
          type: object
          required: [policy]
          properties:
            policy: {$ref: "#/components/schemas/NewFields"}
            known: {$ref: "#/components/schemas/KnownFields"}
            dropped: {type: array, items: {type: integer, format: int64}, description: Digests of the fields that columns have had. They count as known.}
            added: {type: integer, description: How many columns `add_fields` has added since the policy was set.}
        marker:
          description: Of a row or file store. Until the source has been written, a writer must first find `fedcat-store-MARKER` there.
          type: string
          format: uuid
    MovePolicy:
      description: Where and when the rows of a log or a row store should move. The catalog only stores it, and worker pools carry it out.
      type: object
      required: [to, leave, every]
      properties:
        to: {$ref: "#/components/schemas/Identifier", description: "A file store or, from a log, a row store. Detaching it removes the policy."}
        leave: {$ref: "#/components/schemas/TimeSpan", description: How long a row stays before it may move.}
        every: {$ref: "#/components/schemas/TimeSpan", description: How often each lane is handed off.}
    TimeSpan: {type: string, pattern: "^[0-9]{1,13}(ms|s|m|h|d)$", examples: [30s]}
    SourcePosition:
      description: A place in the database that Debezium reads. It needs format level 18.
      type: object
      required: [position]
      properties:
        path: {type: string, description: "Such as `source.lsn`. A request may leave it out: it is then the field of the table's order if that lies in `source`, and otherwise `source.ts_ms`."}
        position: {$ref: "#/components/schemas/Number"}
    Field:
      type: object
      required: [column, name, since, exposed]
      properties:
        column: {type: integer, description: The column's id.}
        name: {type: string, description: "A key in a log's records, a row store's SQL column, or an Iceberg field id."}
        since: {$ref: "#/components/schemas/SchemaId", description: The schema that last set this field.}
        exposed: {type: boolean, description: Whether setting it may have changed what existing rows read as.}
        kept_from:
          description: Absent unless the field was last set by a widening, or by attaching its log again. It has `since` and `exposed` as they were when the name was chosen.
          type: object
          required: [since, exposed]
          properties:
            since: {$ref: "#/components/schemas/SchemaId"}
            exposed: {type: boolean}
        start: {$ref: "#/components/schemas/SourcePosition", description: "Only in a log of Debezium's. A change from before this place reads as null in the column."}
        float_below:
          description: |
            Only in a log, for a column that was widened from float to double: each lane's `end` at that moment. A number
            in a record below that position is rounded to a float first, unless it is too large for one.
          type: array
          items: {type: integer, format: int64}
    Mark:
      description: |
        Where an added column begins in each lane of a log: at the sum of its `rise` and those of all the marks before it.
        Below that position the column reads as null, whatever the records hold.
      type: object
      required: [column]
      properties:
        column: {type: integer, description: The column's id.}
        rise: {$ref: "#/components/schemas/LaneVector", description: A lane with no entry did not rise.}
    LaneBounds:
      description: Of a log or row store. Lane `i` shows the positions from `start[i]` up to, but not including, `end[i]`.
      type: object
      required: [type, start, end]
      properties:
        type: {const: lanes}
        start: {$ref: "#/components/schemas/LaneVector"}
        end: {$ref: "#/components/schemas/LaneVector"}
        revision: {$ref: "#/components/schemas/LaneVector", description: "A row store's lanes are read as of these. In a log, what tells that each lane was not truncated: in Kafka the leader epoch of its last published offset and a checksum of that batch, in up to 63 bits. It is 0 if unknown."}
        identity: {$ref: "#/components/schemas/Text", description: Of the log that the positions belong to. A reader must compare it with the log's own.}
    FileBounds:
      description: Of a file store. It shows the rows of the snapshot, plus those of the manifests added since.
      type: object
      required: [type, manifests]
      properties:
        type: {const: files}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        manifests: {type: array, maxItems: 4096, items: {$ref: "#/components/schemas/Manifest"}}
        edits: {$ref: "#/components/schemas/Edits"}
    Edits:
      description: |
        Only a table's first own file store has them, and only clients of format level 12 are shown such a table. A reader must
        leave out, from every source, the rows whose origins are in the dead files.
      type: object
      required: [count]
      properties:
        count: {$ref: "#/components/schemas/Number", description: "The edits so far, but for those of a screening publisher."}
        reset_at: {$ref: "#/components/schemas/Number", description: The count after the last edit with `reset`.}
        set_aside: {$ref: "#/components/schemas/Number", description: How many bad records publishers have ever set aside.}
        written: {$ref: "#/components/schemas/Number", description: "The rows that edits have added. Their origins are the positions below this in `fedcat-sql`, each in the lane of its edit's author."}
        dead: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/DeadFile"}}
    DeadFile:
      type: object
      required: [path, origins]
      properties:
        path: {$ref: "#/components/schemas/Text", description: "A name in the table's own metadata directory. It must start with `t<token>-`."}
        origins: {$ref: "#/components/schemas/Number", description: How many it holds. No origin is in two files of a cut.}
    Snapshot:
      type: object
      required: [id, metadata, schema_id]
      properties:
        id: {$ref: "#/components/schemas/SnapshotId"}
        metadata: {type: string, description: "Its metadata file, absolute or relative to the source's location. For an attached table it may be `MANIFEST_LIST#table=UUID&rows=N&crc32c=HEX`, perhaps with `&ids=NAME:ID,...&unbounded=ID,...`."}
        schema_id: {$ref: "#/components/schemas/SchemaId"}
    Manifest:
      type: object
      required: [path, rows, schema_id]
      properties:
        path: {type: string, description: "A bare name is in the table's own metadata directory. Any other path is relative to the source's location, and within it."}
        rows: {$ref: "#/components/schemas/Number"}
        schema_id: {$ref: "#/components/schemas/SchemaId", description: The schema that its files were written under.}

    # ---- Commits
    Commit:
      type: object
      required: [author, changes]
      properties:
        author: {$ref: "#/components/schemas/Text"}
        changes:
          description: They apply in order, each seeing those before it.
          type: array
          minItems: 1
          maxItems: 1024
          items: {$ref: "#/components/schemas/Change"}
    Change:
      oneOf:
        - $ref: "#/components/schemas/Publish"
        - $ref: "#/components/schemas/Correct"
        - $ref: "#/components/schemas/Seal"
        - $ref: "#/components/schemas/HandOff"
        - $ref: "#/components/schemas/Fold"
        - $ref: "#/components/schemas/Edit"
        - $ref: "#/components/schemas/Alter"
        - $ref: "#/components/schemas/CreateTable"
        - $ref: "#/components/schemas/DropTable"
        - $ref: "#/components/schemas/AttachSource"
        - $ref: "#/components/schemas/DetachSource"
        - $ref: "#/components/schemas/RelocateSource"
        - $ref: "#/components/schemas/AddLanes"
        - $ref: "#/components/schemas/SetBadRecords"
        - $ref: "#/components/schemas/SetNewFields"
        - $ref: "#/components/schemas/AddFields"
        - $ref: "#/components/schemas/SetMovePolicy"
        - $ref: "#/components/schemas/SetUpsert"
        - $ref: "#/components/schemas/SetLayout"
        - $ref: "#/components/schemas/SetProgress"
    LaneRanges: {type: array, minItems: 1, maxItems: 65536, items: {$ref: "#/components/schemas/LaneRange"}}
    LaneRange:
      description: The positions of one lane from `from` up to, but not including, `to`.
      type: object
      required: [lane, from, to]
      properties:
        lane: {$ref: "#/components/schemas/Lane"}
        from: {$ref: "#/components/schemas/Number"}
        to: {$ref: "#/components/schemas/Number"}
        revision: {$ref: "#/components/schemas/Number", description: "In a row store, the revision that was extended or copied. In the publish of a log, the lane's new revision, as the log's store gives it."}
    Publish:
      description: Raises each lane's `end`, and in a row store its revision, to the token or by one if that is higher. It needs a write claim on the lanes.
      type: object
      required: [type, table, source, token, ranges]
      properties:
        type: {const: publish}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        token: {$ref: "#/components/schemas/Token"}
        schema_id: {$ref: "#/components/schemas/SchemaId", description: "The schema that the rows were written under. A row store requires it, and refuses with `schema_changed` without it. A log ignores it."}
        ranges: {$ref: "#/components/schemas/LaneRanges"}
        identity: {$ref: "#/components/schemas/Text", description: "Of the log. The first one is recorded, and another is refused (`wrong_log`). Without it the ranges' revisions are ignored. fedcat reads no record of a lane that has no revision, and a lane that has one refuses a publish without an identity."}
    Correct:
      description: Shows updates and deletions in one row-store lane, by raising its revision, to the token or by one if that is higher. It needs a write claim.
      type: object
      required: [type, table, source, token, schema_id, lane, end, revision, positions]
      properties:
        type: {const: correct}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        token: {$ref: "#/components/schemas/Token"}
        schema_id: {$ref: "#/components/schemas/SchemaId"}
        lane: {$ref: "#/components/schemas/Lane"}
        end: {$ref: "#/components/schemas/Number", description: The lane's current end.}
        revision: {$ref: "#/components/schemas/Number", description: The lane's current revision.}
        positions: {type: array, minItems: 1, maxItems: 100000, items: {$ref: "#/components/schemas/Number"}}
        deleted: {$ref: "#/components/schemas/Number", description: "How many of those rows it deletes. If it is left out, `fedcat verify` allows for all."}
        edits_before: {$ref: "#/components/schemas/Number", description: "The table's current count of edits. While another holder has the edit claim, a correction is refused (`claim_held`)."}
    Seal:
      description: Stops corrections below `to` in one row-store lane, for as long as its move claim lasts.
      type: object
      required: [type, table, source, token, lane, to]
      properties:
        type: {const: seal}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        token: {$ref: "#/components/schemas/Token"}
        lane: {$ref: "#/components/schemas/Lane"}
        to: {$ref: "#/components/schemas/Number"}
    HandOff:
      description: Raises each lane's `start` and shows the copy, in one step. It needs a move claim on the lanes.
      type: object
      required: [type, table, source, token, schema_id, ranges, into]
      properties:
        type: {const: hand_off}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier", description: The source that the rows leave.}
        token: {$ref: "#/components/schemas/Token"}
        schema_id: {$ref: "#/components/schemas/SchemaId", description: What they were copied under.}
        skipped: {$ref: "#/components/schemas/Number", description: "How many positions of the ranges held no row: the offsets of Kafka's transactions, or a row store's deleted rows. With the rows that arrive they must add up to the ranges, unless those go nowhere. Below format level 12, a row store's count must be 0."}
        ranges: {$ref: "#/components/schemas/LaneRanges"}
        into:
          oneOf:
            - $ref: "#/components/schemas/ToFiles"
            - $ref: "#/components/schemas/ToRows"
            - $ref: "#/components/schemas/Nowhere"
    ToFiles:
      type: object
      required: [type, source, manifest, rows]
      properties:
        type: {const: files}
        source: {$ref: "#/components/schemas/Identifier"}
        manifest: {$ref: "#/components/schemas/Text", description: "Its file name must start with `t<token>-`."}
        rows: {$ref: "#/components/schemas/Number"}
    ToRows:
      description: Extends a row store's lanes as a publish would, under a write claim.
      type: object
      required: [type, source, token, ranges]
      properties:
        type: {const: rows}
        source: {$ref: "#/components/schemas/Identifier"}
        token: {$ref: "#/components/schemas/Token"}
        ranges: {$ref: "#/components/schemas/LaneRanges"}
    Nowhere:
      description: The ranges held no rows.
      type: object
      required: [type]
      properties:
        type: {const: nowhere}
    Fold:
      description: Swaps a file store's snapshot for one that takes in these manifests. It needs the store's write claim.
      type: object
      required: [type, table, source, token, schema_id, manifests, snapshot_id, metadata]
      properties:
        type: {const: fold}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        token: {$ref: "#/components/schemas/Token"}
        schema_id: {$ref: "#/components/schemas/SchemaId"}
        base: {$ref: "#/components/schemas/SnapshotId", description: "The current snapshot, if there is one."}
        manifests: {type: array, maxItems: 4096, items: {$ref: "#/components/schemas/Text"}}
        snapshot_id: {$ref: "#/components/schemas/SnapshotId"}
        metadata: {$ref: "#/components/schemas/Text", description: "Its file name must start with `t<token>-`."}
    Edit:
      description: Kills origins and lists a manifest of new rows. It needs the edit claim, the privilege `edit` and format level 12.
      type: object
      required: [type, table, source, token, schema_id]
      properties:
        type: {const: edit}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier", description: The table's first own file store.}
        token: {$ref: "#/components/schemas/Token"}
        schema_id: {$ref: "#/components/schemas/SchemaId", description: "Under which the rows were read and written. It must be the current one."}
        edits_before: {$ref: "#/components/schemas/Number", description: The table's current count of edits.}
        read_at: {$ref: "#/components/schemas/Number", description: "The version at which rows were read from a log or a row store, if any were. A later correction refuses the edit (`range_corrected`)."}
        absorbs: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/Text"}, description: "Listed dead files that leave the list, because `dead` holds their origins too."}
        dead: {$ref: "#/components/schemas/DeadFile"}
        manifest: {$ref: "#/components/schemas/Text", description: "As a hand-off's. Its rows have the origins from `written` on."}
        rows: {$ref: "#/components/schemas/Number", description: Those of the manifest.}
        reset: {type: boolean, description: "Lets `dead` hold fewer origins than it absorbs, so that rows may return."}
        screened: {$ref: "#/components/schemas/Identifier", description: "A log that the change before this one publishes to, under the same token. The edit kills only positions of that publish, and needs no edit claim."}
        sets_aside: {type: boolean, description: "What it kills are bad records, which count in `set_aside`. It needs format level 15."}
        author: {type: string, enum: [statement, load, record], description: "Its rows are in lane 0, 1 or 2 of `fedcat-sql`, and in lane 0 without this. It needs format level 14. Once an edit of a keyed table has named one, every later one must."}
        graves: {$ref: "#/components/schemas/Text", description: "A file of the keys that were deleted from a keyed table. It is listed as a dead file of 0 origins."}
    Alter:
      description: Changes the schema and every mapping together.
      type: object
      required: [type, table, schema_id, edits]
      properties:
        type: {const: alter}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: &currentSchema {$ref: "#/components/schemas/SchemaId", description: The current schema.}
        noticed: &noticed
          type: boolean
          description: >-
            Says that a notice for the earlier backups was left in the stores, or that the sender takes the risk. Once the catalog
            has had a backup, it is needed to relocate a source, and to give a log's key to another column than had it before.
        edits:
          type: array
          minItems: 1
          maxItems: 256
          items:
            oneOf:
              - $ref: "#/components/schemas/Add"
              - $ref: "#/components/schemas/Rename"
              - $ref: "#/components/schemas/Drop"
              - $ref: "#/components/schemas/Widen"
              - $ref: "#/components/schemas/Remap"
    Add:
      description: Appends a column that is null in every existing row.
      type: object
      required: [op, column, type]
      properties:
        op: {const: add}
        column: {$ref: "#/components/schemas/Identifier"}
        type: {$ref: "#/components/schemas/ColumnType"}
        unique_field:
          type: boolean
          default: false
          description: |
            Its key in a log is then `<column>__v<schema id>_<salt in hex>`, which nobody can foresee, and producers must take it
            from a cut. In return cuts need no mark for it.
        salt: {$ref: "#/components/schemas/Number", description: "Of a unique field, for a sender that must know the key without reading a cut. If left out, it is derived from the request's id."}
        field: {$ref: "#/components/schemas/Text", description: "Its key in the logs, which no other column may have had. It needs format level 18."}
        since: {$ref: "#/components/schemas/SourcePosition", description: "Required if another column has had its field in a log of Debezium's. Earlier changes read as null in it."}
    Rename:
      description: Changes the name that queries use. No mapping changes.
      type: object
      required: [op, column, to]
      properties:
        op: {const: rename}
        column: {$ref: "#/components/schemas/Identifier"}
        to: {$ref: "#/components/schemas/Identifier"}
    Drop:
      type: object
      required: [op, column]
      properties:
        op: {const: drop}
        column: {$ref: "#/components/schemas/Identifier"}
    Widen:
      description: From int to long, from float to double, or to a decimal of higher precision and the same scale.
      type: object
      required: [op, column, type]
      properties:
        op: {const: widen}
        column: {$ref: "#/components/schemas/Identifier"}
        type: {$ref: "#/components/schemas/ColumnType"}
    Remap:
      description: Reads a column from another field of one source. Work in flight on that source is refused.
      type: object
      required: [op, column, source, field]
      properties:
        op: {const: remap}
        column: {$ref: "#/components/schemas/Identifier"}
        source: {$ref: "#/components/schemas/Identifier"}
        field: {$ref: "#/components/schemas/Text"}
        since: {$ref: "#/components/schemas/SourcePosition", description: "As for an added column. If left out, a field that keeps its path keeps its position."}
    CreateTable:
      description: Its columns get the ids 1, 2, 3 and so on.
      type: object
      required: [type, table, columns]
      properties:
        type: {const: create_table}
        table: {$ref: "#/components/schemas/TableName"}
        columns: {type: array, minItems: 1, maxItems: 32768, items: {$ref: "#/components/schemas/ColumnSpec"}}
        sources: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/SourceSpec"}}
        upsert: {$ref: "#/components/schemas/UpsertSpec"}
        partition_by: {$ref: "#/components/schemas/PartitionBy"}
        sort_by: {$ref: "#/components/schemas/SortBy"}
    PartitionBy: {type: array, maxItems: 8, items: {type: string}, description: "Columns, or `hour`, `day`, `month` or `year` of one, as in `day(ts)`. It needs format level 13."}
    SortBy: {type: array, maxItems: 8, items: {$ref: "#/components/schemas/Identifier"}, description: It needs format level 13.}
    UpsertSpec:
      description: Makes a table keyed. It needs format level 12.
      type: object
      properties:
        order_by: {type: array, maxItems: 4, items: {$ref: "#/components/schemas/Identifier"}}
        format: {enum: [plain, debezium], default: plain}
        remember_deletes: {type: integer, minimum: 0, maximum: 20000000, description: Left out for a million.}
        nulls: {enum: [kept, no_defaults], description: "For Debezium: its converter keeps nulls, or the source has no default that could stand for one. It needs format level 18."}
    ColumnSpec:
      type: object
      required: [name, type]
      properties:
        name: {$ref: "#/components/schemas/Identifier"}
        type: {$ref: "#/components/schemas/ColumnType"}
        key: {type: boolean}
    SourceSpec:
      description: A source to attach. Its lanes start empty.
      type: object
      required: [name, kind, location]
      properties:
        name: {$ref: "#/components/schemas/Identifier"}
        kind: {$ref: "#/components/schemas/SourceKind"}
        location: {$ref: "#/components/schemas/Text", description: It must hold no credentials.}
        lanes: {type: integer, minimum: 0, maximum: 65536, description: At least 1 for a log or row store; none for files.}
        start: {$ref: "#/components/schemas/LaneVector", description: "Each lane's first position, if not 0."}
        snapshot: {$ref: "#/components/schemas/ExistingSnapshot"}
        field_offset: {type: integer, minimum: 0, maximum: 1073741824}
        identity: {$ref: "#/components/schemas/Text", description: "Of a log, if it is known. Otherwise the first publish records it. For a row or file store, its `marker`."}
        mapping:
          description: The field of every column, by the column's name. Without it the catalog names the fields.
          type: object
          maxProperties: 32768
          additionalProperties: {$ref: "#/components/schemas/Text"}
        move: {$ref: "#/components/schemas/MovePolicy"}
        bad_records: {$ref: "#/components/schemas/BadRecords"}
        new_fields: {$ref: "#/components/schemas/NewFields"}
        known_fields: {$ref: "#/components/schemas/KnownFields"}
    ExistingSnapshot:
      description: A snapshot of somebody else's Iceberg table. The source that shows it takes no hand-off and no fold.
      type: object
      required: [id, metadata]
      properties:
        id: {$ref: "#/components/schemas/SnapshotId"}
        metadata: {type: string, minLength: 1, maxLength: 131072, description: "Up to 1,024 characters, unless it has `&ids=`, which needs level 12."}
    DropTable:
      description: Ends the table's claims too. Pinned cuts stay readable, and a collector then frees its stores.
      type: object
      required: [type, table, schema_id]
      properties:
        type: {const: drop_table}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
    AttachSource:
      description: >-
        Adds a source. A row store needs a name that no row store of this table has had, and a log that the table has
        had before must start at or after what it handed off (`source_exists`).
      type: object
      required: [type, table, schema_id, source]
      properties:
        type: {const: attach_source}
        noticed: *noticed
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/SourceSpec"}
        allow_overlap: {type: boolean, description: 'Stands for lane 0 in `overlap_lanes`, in a log that has no other lane.'}
        overlap_lanes:
          type: string
          description: The lanes, as in `0,3-5`, whose positions now hold other records than the table took. They begin anew. Every other lane of a log that the table has had resumes, with its former end, revision and marks.
        new_from:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Number"}
          description: By lane of `overlap_lanes`, where its new records begin. The earlier ones keep their marks. It needs format level 14, and is required there for a lane that has a mark above its start.
        replace: {type: boolean, description: Take the place of the attached Iceberg table of the same name.}
    DetachSource:
      description: Removes a source that shows no rows, and ends its claims.
      type: object
      required: [type, table, schema_id, source]
      properties:
        type: {const: detach_source}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        discard: {type: boolean, description: "Lets a log or an attached Iceberg table go although it shows rows, which then leave the table."}
    RelocateSource:
      description: >-
        Gives a source another location that leads to the same data, and keeps its bounds. It ends the source's claims,
        and for a file store all of the table's.
      type: object
      required: [type, table, schema_id, source, location]
      properties:
        type: {const: relocate_source}
        noticed: *noticed
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        location: {$ref: "#/components/schemas/Text", description: It must hold no credentials.}
        bounds:
          description: Those that were looked for at the new location. If the source has others by now, the change is refused (`bound_behind`).
          oneOf:
            - $ref: "#/components/schemas/LaneBounds"
            - $ref: "#/components/schemas/FileBounds"
        identity: {$ref: "#/components/schemas/Text", description: "The `marker` at the new location, or a log's identity there. A log that has been published from keeps its own (`wrong_log`). A source that is given its first marker may keep its location."}
    BadRecords:
      description: What becomes of a log's records that do not fit the table. Left out, it is `stop`. It needs format level 12.
      enum: [stop, set_aside]
    SetBadRecords:
      description: Changes that for the records that a log has yet to publish, under a new schema id. It ends the log's write claims.
      type: object
      required: [type, table, schema_id, source, bad_records]
      properties:
        type: {const: set_bad_records}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        bad_records: {$ref: "#/components/schemas/BadRecords"}
    NewFields:
      description: What becomes of the fields of a log that no column reads. Left out, it is `report`. It needs format level 18.
      enum: [report, add, ignore]
    KnownFields:
      description: Paths of a record's value that are never added, kept or reported. It needs format level 18.
      type: array
      maxItems: 32768
      items: {$ref: "#/components/schemas/Text"}
    SetNewFields:
      description: Changes both under a new schema id, and counts the added columns from 0 again. It ends the log's write claims.
      type: object
      required: [type, table, schema_id, source, new_fields]
      properties:
        type: {const: set_new_fields}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        new_fields: {$ref: "#/components/schemas/NewFields"}
        known_fields: {$ref: "#/components/schemas/KnownFields"}
    AddFields:
      description: Adds columns for a log whose policy is `add`, up to 256 in all, and none for a known field. It needs `pool` or `alter`, and format level 18.
      type: object
      required: [type, table, schema_id, source, fields]
      properties:
        type: {const: add_fields}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        fields:
          type: array
          minItems: 1
          items:
            type: object
            required: [column, type, field]
            properties:
              column: {$ref: "#/components/schemas/Identifier"}
              type: {$ref: "#/components/schemas/ColumnType"}
              field: {$ref: "#/components/schemas/Text", description: From which the log reads it in the records that it has yet to publish.}
    SetMovePolicy:
      description: Changes where and when a source's rows move, under a new schema id.
      type: object
      required: [type, table, schema_id, source]
      properties:
        type: {const: set_move_policy}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        move: {$ref: "#/components/schemas/MovePolicy", description: Left out if the rows are to stay.}
    SetUpsert:
      description: Changes whether and how a table is keyed. With `upsert`, an edit that leaves each key one row must come before it in the commit.
      type: object
      required: [type, table, schema_id]
      properties:
        type: {const: set_upsert}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        upsert: {$ref: "#/components/schemas/UpsertSpec"}
        end: {$ref: "#/components/schemas/LaneVector", description: "That of the table's log when the edit's rows were read."}
    SetLayout:
      description: Changes how the rows are arranged in the files. Without either list, they stay as they come.
      type: object
      required: [type, table, schema_id]
      properties:
        type: {const: set_layout}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        partition_by: {$ref: "#/components/schemas/PartitionBy"}
        sort_by: {$ref: "#/components/schemas/SortBy"}
    SetProgress:
      description: >-
        Creates, replaces or removes a note, in which repeatable work records how far it has come. It needs `write` and no
        claim, and is refused as `progress_changed` unless the note has the expected tag.
      type: object
      required: [type, table, table_id, id, expected]
      properties:
        type: {const: set_progress}
        table: {$ref: "#/components/schemas/TableName"}
        table_id: {$ref: "#/components/schemas/Number"}
        id: {$ref: "#/components/schemas/Text"}
        expected: {$ref: "#/components/schemas/Number", description: "The note's present tag, or 0 if there must be no such note."}
        tag: {$ref: "#/components/schemas/Number", description: "The note's next tag, drawn at random and not 0."}
        note: {type: string, description: Up to 1 MiB of any text. Left out to remove the note.}
        finished: {type: boolean, default: false, description: "With a removal, says that the work has succeeded. The catalog remembers when, for a table's last 1,000."}
        running_ms: {$ref: "#/components/schemas/Number", description: "For how long the sender has been at the work. The change is refused as `progress_changed` if work of this id has finished in that time, or may have."}
    RowCounts:
      type: object
      required: [table_id, deleted, not_ingested, skipped]
      properties:
        table_id: {$ref: "#/components/schemas/Number"}
        deleted: {$ref: "#/components/schemas/Number", description: How many rows corrections may have deleted.}
        corrected_at: {$ref: "#/components/schemas/Number", description: The version of the table's last correction from format level 12 on.}
        not_ingested:
          description: By row store, how many of its positions hold rows that were handed into it, or lie below its lanes' first positions.
          type: object
          additionalProperties: {$ref: "#/components/schemas/Number"}
        skipped:
          description: By log, how many of its positions hand-offs found without a record, or lie below its lanes' first positions. The largest number says that nobody knows.
          type: object
          additionalProperties: {$ref: "#/components/schemas/Number"}
        counted_from:
          description: For a log whose earlier records an earlier release moved or a salvage brought back, the position of each lane at which the count of `skipped` begins. Left out if there is none.
          type: object
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Number"}}
        attached_at:
          description: By log, the position at which each lane was attached. Left out if all began at 0.
          type: object
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Number"}}
        ingested:
          description: For each row store that was detached from format level 15 on, how many rows had entered the table by it. Left out if there is none.
          type: object
          additionalProperties:
            type: object
            required: [rows, detached_at]
            properties:
              rows: {$ref: "#/components/schemas/Number"}
              detached_at: {$ref: "#/components/schemas/Number", description: The version that detached it.}
        former_sources:
          description: The logs and row stores that were detached, and that rows of the table may have entered by. Left out if there are none.
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: {type: string}
              identity: {type: string, description: "Of a log, if it is known."}
              taken_below: {type: array, items: {$ref: "#/components/schemas/Number"}, description: "For each lane of a log, the position below which rows entered by it."}
              taken_from: {type: array, items: {$ref: "#/components/schemas/Number"}, description: "Where each lane of a log was attached. Left out once it has been attached again."}
        backed_up:
          description: For each restore that the table has come through, the lanes of its row stores as the backup had them. A salvage tells a lost catalog's writes by them. Left out if there is none.
          type: array
          items:
            type: object
            required: [restored_at, ends, revisions]
            properties:
              restored_at: {$ref: "#/components/schemas/Number", description: The version with which the restored catalog began.}
              ends: {type: object, additionalProperties: {type: array, items: {$ref: "#/components/schemas/Number"}}}
              revisions: {type: object, additionalProperties: {type: array, items: {$ref: "#/components/schemas/Number"}}}
    ProgressList:
      type: object
      required: [table_id, restored_at, notes]
      properties:
        table_id: {$ref: "#/components/schemas/Number"}
        restored_at: {$ref: "#/components/schemas/Number", description: "The version at which the catalog began after its last restore, or 0."}
        notes:
          type: array
          items:
            type: object
            required: [id, tag, age_ms, note]
            properties:
              id: {$ref: "#/components/schemas/Text"}
              tag: {$ref: "#/components/schemas/Number"}
              age_ms: {$ref: "#/components/schemas/Number", description: "How long ago it was last set, by the catalog clock."}
              note: {type: string}
    AddLanes:
      description: Appends empty lanes to a log or row store. No claim covers them yet.
      type: object
      required: [type, table, schema_id, source, first_lane, start]
      properties:
        type: {const: add_lanes}
        table: {$ref: "#/components/schemas/TableName"}
        schema_id: *currentSchema
        source: {$ref: "#/components/schemas/Identifier"}
        first_lane: {$ref: "#/components/schemas/Lane", description: The present number of lanes.}
        start: {$ref: "#/components/schemas/LaneVector", minItems: 1, description: Each new lane's first position.}

    # ---- Claims
    AcquireClaim:
      type: object
      required: [table, source, kind, holder, ttl_ms]
      properties:
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        kind: {$ref: "#/components/schemas/ClaimKind"}
        lanes: {$ref: "#/components/schemas/LaneSet", description: Left out for all the lanes that the source has now.}
        holder: {$ref: "#/components/schemas/Text"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        force: {type: boolean, description: "Take over: every live claim of this kind on any of the lanes ends, as a whole."}
    RenewClaims:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, minItems: 1, maxItems: 4096, items: {$ref: "#/components/schemas/Token"}}
    ReleaseClaim:
      type: object
      required: [token]
      properties:
        token: {$ref: "#/components/schemas/Token"}
    Claim:
      type: object
      required: [token, table, source, kind, lanes, holder, ttl_ms, expires_at_ms]
      properties:
        token: {$ref: "#/components/schemas/Token"}
        table: {$ref: "#/components/schemas/TableName"}
        source: {$ref: "#/components/schemas/Identifier"}
        kind: {$ref: "#/components/schemas/ClaimKind"}
        lanes: {$ref: "#/components/schemas/LaneSet", description: Empty for a file store.}
        holder: {$ref: "#/components/schemas/Text"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        expires_at_ms: {$ref: "#/components/schemas/ClockMs"}
        principal: {$ref: "#/components/schemas/Principal", description: Who acquired it and alone may use it. Left out without security.}
    ClaimList:
      type: object
      required: [clock_ms, claims]
      properties:
        clock_ms: {$ref: "#/components/schemas/ClockMs"}
        claims: {type: array, items: {$ref: "#/components/schemas/Claim"}}

    # ---- Pins
    TakePin:
      type: object
      required: [name, holder, ttl_ms]
      properties:
        name: {$ref: "#/components/schemas/Text", description: One that no live pin has.}
        version: {$ref: "#/components/schemas/Version", description: Any from the horizon on. Left out for the newest.}
        holder: {$ref: "#/components/schemas/Text"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
    RenewPin:
      type: object
      required: [name, ttl_ms]
      properties:
        name: {$ref: "#/components/schemas/Text"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
    ReleasePin:
      type: object
      required: [name]
      properties:
        name: {$ref: "#/components/schemas/Text"}
    Pin:
      type: object
      required: [name, version, holder, expires_at_ms, token]
      properties:
        name: {$ref: "#/components/schemas/Text"}
        version: {$ref: "#/components/schemas/Version"}
        holder: {$ref: "#/components/schemas/Text"}
        expires_at_ms: {$ref: "#/components/schemas/ClockMs"}
        principal: {$ref: "#/components/schemas/Principal", description: Who took it. Left out without security.}
        token:
          type: integer
          format: int64
          description: |
            Higher than that of every earlier pin. `NAME@TOKEN` serves wherever the name does, in a cut, a renewal or a release, but
            means this very pin and no later one of its name. So no pin may be taken under a name of that form.
    PinList:
      type: object
      required: [clock_ms, horizon, pins]
      properties:
        clock_ms: {$ref: "#/components/schemas/ClockMs"}
        horizon: {$ref: "#/components/schemas/Version"}
        pins: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Pin"}}
    Clock:
      type: object
      required: [version, clock_ms, horizon, retention_ms]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        clock_ms: {$ref: "#/components/schemas/ClockMs"}
        horizon: {$ref: "#/components/schemas/Version", description: The oldest version that may be pinned.}
        retention_ms: {$ref: "#/components/schemas/Number", description: How long a cut is pinned by being served.}
        level: {type: integer, description: "The format level, which only rises."}
        plain_keys_through: {$ref: "#/components/schemas/Version", description: "The last version at level 11, if the catalog went from there to level 15 or above. A log's field that was named by then is a plain path, whatever it looks like."}
        inherited_through: {$ref: "#/components/schemas/Number", description: "A table with an id up to this one is inherited: it is older than format level 18. Below that level every table is."}
        principal: {type: string, description: "Who the catalog takes the caller for. Only `/v1/clock` says it."}
        readable: {type: array, items: {type: string}, description: "If asked for, the scopes that the caller may read. It is left out for one with grants on over 1,000."}
    Retention:
      type: object
      required: [version, horizon, last_token, live_tokens, stores]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        horizon: {$ref: "#/components/schemas/Version"}
        last_token: {$ref: "#/components/schemas/Token", description: The highest issued so far.}
        live_tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        stores: {type: array, items: {$ref: "#/components/schemas/RetainedStore"}}
        departed: {type: array, items: {$ref: "#/components/schemas/DepartedSource"}}
        catalog_id: {$ref: "#/components/schemas/CatalogId"}
        paused:
          type: boolean
          description: >-
            The horizon has passed the newest backup. Free nothing but the cache, and move no hold.
            Such a retention is refused to a client that sends no `Fedcat-Level`.
        sharers:
          description: The other tables that have published from one of this table's logs. A collector must find each one's hold before it trims that log.
          type: array
          items:
            type: object
            required: [identity, name_digest, start]
            properties:
              identity: {$ref: "#/components/schemas/Text", description: Of the log.}
              name_digest: {type: string, description: "The MD5 of `IDENTITY/TABLE`, as a UUID of version 3."}
              start: {$ref: "#/components/schemas/LaneVector", description: From where it shows each lane now.}
              place_digest: {type: string, description: "The same digest of `LOCATION/TABLE`, which tells the log from its copies."}
    RetentionUpdate:
      type: object
      required: [since, recent]
      properties:
        since: {$ref: "#/components/schemas/Version", description: The first version that is covered.}
        recent: {$ref: "#/components/schemas/Retention", description: Its `stores` cover only the versions from `since` on.}
        pinned:
          description: How far the pins reach into the table's logs and row stores. A collector frees cached files by it.
          type: object
          required: [retention_ms]
          properties:
            retention_ms: {$ref: "#/components/schemas/Number", description: How long a cut is pinned by being served.}
            more: {type: boolean, description: Versions after the listed ones have named pins too.}
            oldest:
              description: Up to 16 of the oldest versions that have a named pin.
              type: array
              items:
                type: object
                required: [version]
                properties:
                  version: {$ref: "#/components/schemas/Version"}
                  known: {type: boolean, description: "Without it, the version is from before `since`, and may show any row."}
                  ends:
                    type: array
                    items:
                      type: object
                      required: [source, end]
                      properties:
                        source: {type: string}
                        end: {$ref: "#/components/schemas/LaneVector"}
    CatalogId:
      description: Drawn at random by a new cluster, and kept by a restore. Stores keep each catalog's data under its id.
      type: string
      pattern: "^[0-9a-f]{16}$"
    DepartedSource:
      description: A source that was detached or dropped, and that no version from the horizon on has. It is listed for a week, and from format level 15 on until it is freed.
      type: object
      required: [version, last_token, table_id, source, kind, location]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        last_token: {$ref: "#/components/schemas/Token", description: Every claim on the table up to this one had ended when it left.}
        table_id: {$ref: "#/components/schemas/Number"}
        source: {type: string}
        kind: {$ref: "#/components/schemas/SourceKind"}
        location: {$ref: "#/components/schemas/Text"}
        shown:
          description: How far a row or file store had got. If the store has confirmed more, the catalog had gone back, and nothing may be freed.
          type: object
          required: [token, manifest_rows]
          properties:
            token: {$ref: "#/components/schemas/Number", description: "A row store's highest revision, or the token of a file store's snapshot, or 0."}
            manifest_rows: {$ref: "#/components/schemas/Number", description: The rows of a file store that its snapshot lacks.}
            start: {type: array, items: {$ref: "#/components/schemas/Number"}, description: "For each lane of a row store, the position below which its rows had been handed off."}
        freed: {type: boolean, description: "Whether a collector has found nothing left to free, or an operator has given the store up. Left out if false."}
    RetainedStore:
      description: >-
        What the retained versions use of one source of one table, while it had this location and identity. A row or file store
        must keep what all entries of its table id and source name. A log must keep what all entries name that may be of the same log.
      type: object
      required: [table_id, source, kind, location, start, revision, fields, snapshots, manifests]
      properties:
        table_id: {$ref: "#/components/schemas/Number"}
        source: {type: string}
        identity: {$ref: "#/components/schemas/Text", description: "Of a log, if those versions have recorded one."}
        kind: {$ref: "#/components/schemas/SourceKind"}
        location: {$ref: "#/components/schemas/Text"}
        start: {$ref: "#/components/schemas/LaneVector", description: Each lane's lowest start.}
        revision: {$ref: "#/components/schemas/LaneVector", description: Each row-store lane's lowest revision.}
        fields: {type: array, items: {type: string}}
        snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        manifests: {type: array, items: {type: string}}
        dead_files: {type: array, items: {type: string}}
        attached_at: {$ref: "#/components/schemas/LaneVector", description: "Where each lane of a log that the table has now was attached. The records below were never the table's."}

    # ---- Listing and history
    TableList:
      type: object
      required: [version, tables, more]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        tables: {type: array, items: {$ref: "#/components/schemas/ListedTable"}}
        more: {type: boolean, description: Whether others follow the last one.}
        dropped:
          description: On the last page, the tables that were dropped or have no source, and that have departed sources to free. Left out if there are none.
          type: array
          items:
            type: object
            required: [name, version]
            properties:
              name: {$ref: "#/components/schemas/TableName"}
              version: {$ref: "#/components/schemas/Version", description: With which the last of those sources departed.}
    ListedTable:
      type: object
      required: [name, id, changed_at, schema_id, columns, sources]
      properties:
        name: {$ref: "#/components/schemas/TableName"}
        id: {$ref: "#/components/schemas/Number"}
        changed_at: {$ref: "#/components/schemas/Version"}
        schema_id: {$ref: "#/components/schemas/SchemaId"}
        columns: {type: integer}
        sources: {type: integer}
        pool: {$ref: "#/components/schemas/Text", description: "The holder of the `pool` claim on the table's first source, if there is one."}
    History:
      type: object
      required: [through, entries]
      properties:
        through:
          $ref: "#/components/schemas/Version"
          description: Every commit to the table from the first one listed (or from `after`) up to this version is listed.
        entries: {type: array, items: {$ref: "#/components/schemas/HistoryEntry"}}
    HistoryEntry:
      type: object
      required: [version, clock_ms, author, changes]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        clock_ms: {$ref: "#/components/schemas/ClockMs"}
        author: {$ref: "#/components/schemas/Text"}
        principal: {$ref: "#/components/schemas/Principal", description: Whose credential it came with. Left out without security.}
        changes: {type: array, items: {$ref: "#/components/schemas/Note"}}
    Note:
      type: object
      required: [type, summary]
      properties:
        type: {type: string, description: As in the commit.}
        token: {$ref: "#/components/schemas/Token"}
        write_token: {$ref: "#/components/schemas/Token", description: "Of a hand-off into a row store: the token that its rows were staged under."}
        summary: {type: string, description: For people.}
    SchemaHistory:
      type: object
      required: [entries]
      properties:
        entries:
          type: array
          items:
            type: object
            required: [schema]
            properties:
              schema: {$ref: "#/components/schemas/Schema"}
              commit: {$ref: "#/components/schemas/HistoryEntry", description: Left out once the horizon has passed it.}
    HealthList:
      type: object
      required: [tables, more]
      properties:
        tables: {type: array, items: {$ref: "#/components/schemas/TableHealth"}}
        more: {type: boolean, description: Whether others follow the last one.}
    TableHealth:
      type: object
      required: [name, status, sources]
      properties:
        name: {$ref: "#/components/schemas/TableName"}
        status: {enum: [failing, unattended, stale, late, paused, incomplete, unmonitored, healthy], description: See monitoring.md.}
        pool: {$ref: "#/components/schemas/Text", description: The worker pool that runs the table.}
        bad_records: {type: integer, format: int64, description: How many its publishers have ever set aside.}
        sources: {type: array, items: {$ref: "#/components/schemas/SourceHealth"}}
        problems: {type: array, items: {type: string}, description: For people.}
    SourceHealth:
      description: The last three numbers are left out when they are 0.
      type: object
      required: [name, kind]
      properties:
        name: {$ref: "#/components/schemas/Identifier"}
        kind: {$ref: "#/components/schemas/SourceKind"}
        rows: {type: integer, format: int64, description: "The rows that it shows, or a log's positions. Left out unless a pool has counted them."}
        unpublished: {type: integer, format: int64, description: Positions of a log that queries cannot see yet.}
        publish_lag_ms: {type: integer, format: int64, description: How long the oldest of those is known to have waited.}
        overdue_ms: {type: integer, format: int64, description: How long rows that are due are known to have waited for their hand-off.}
    PoolReport:
      type: object
      required: [pool, tables]
      properties:
        pool: {$ref: "#/components/schemas/Text"}
        tables:
          type: array
          minItems: 1
          maxItems: 100
          items:
            type: object
            required: [table]
            properties:
              table: {$ref: "#/components/schemas/TableName"}
              sources: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/SourceHealth"}}
              problems: {type: array, maxItems: 4, items: {$ref: "#/components/schemas/Text"}}
              concerns:
                description: What gives the table a status although no worker fails. From format level 18 on.
                type: array
                maxItems: 4
                items:
                  type: object
                  required: [status, text]
                  properties:
                    status: {enum: [failing, unattended, stale, late, paused]}
                    text: {$ref: "#/components/schemas/Text"}
    Activity:
      type: object
      required: [clock_ms, lags, refusals, health]
      properties:
        health: {$ref: "#/components/schemas/TableHealth"}
        clock_ms: {$ref: "#/components/schemas/ClockMs"}
        lags:
          type: array
          items:
            type: object
            required: [source, lag_ms]
            properties:
              source: {$ref: "#/components/schemas/Identifier"}
              lag_ms: {$ref: "#/components/schemas/LaneVector", description: How long each lane has held positions without a hand-off.}
        refusals:
          description: Newest first.
          type: array
          items:
            type: object
            required: [clock_ms, author, code, message]
            properties:
              clock_ms: {$ref: "#/components/schemas/ClockMs"}
              author: {$ref: "#/components/schemas/Text"}
              code: {$ref: "#/components/schemas/ErrorCode"}
              message: {type: string}

    # ---- Outcomes
    Saved:
      type: object
      required: [outcome, receipt]
      properties:
        outcome: {const: saved}
        receipt:
          oneOf:
            - $ref: "#/components/schemas/Committed"
            - $ref: "#/components/schemas/Granted"
            - $ref: "#/components/schemas/Renewed"
            - $ref: "#/components/schemas/Pinned"
            - $ref: "#/components/schemas/Released"
            - $ref: "#/components/schemas/AccessChanged"
    Refused:
      type: object
      required: [outcome, code, message]
      properties:
        outcome: {const: refused}
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
    Unknown:
      type: object
      required: [outcome, id, forgotten, message]
      properties:
        outcome: {const: unknown}
        id: {$ref: "#/components/schemas/RequestId"}
        forgotten: {type: boolean}
        message: {type: string}
    Committed:
      type: object
      required: [type, version]
      properties:
        type: {const: committed}
        version: {$ref: "#/components/schemas/Version"}
    Granted:
      type: object
      required: [type, claim]
      properties:
        type: {const: granted}
        claim: {$ref: "#/components/schemas/Claim"}
    Renewed:
      type: object
      required: [type, ended]
      properties:
        type: {const: renewed}
        ended: {type: array, items: {$ref: "#/components/schemas/Token"}, description: The claims that were not renewed.}
    Pinned:
      type: object
      required: [type, pin]
      properties:
        type: {const: pinned}
        pin: {$ref: "#/components/schemas/Pin"}
    Released:
      type: object
      required: [type]
      properties:
        type: {const: released}
    AccessChanged:
      type: object
      required: [type]
      properties:
        type: {const: access_changed}

    # ---- Access
    Principal:
      $ref: "#/components/schemas/Text"
      description: "`operator`, the name that an access key was made for, or `oidc:` and a JWT's user."
    AccessKey:
      type: object
      required: [sha256, principal]
      properties:
        sha256: {type: string, pattern: '^[0-9a-f]{64}$', description: Of the secret. Its first 16 digits are the key's id.}
        principal: {type: string, pattern: '^\w[\w.@-]{0,127}$'}
        expires_at_s: {$ref: "#/components/schemas/Number", description: In seconds since 1970. Left out for never.}
    Grant:
      type: object
      required: [to, privilege, scope]
      properties:
        to: {$ref: "#/components/schemas/Text", description: "A principal, or `group:` and a group of the OIDC provider."}
        privilege: {type: string, enum: [read, write, alter, monitor, admin, pool, edit]}
        scope: {type: string, description: "`*`, a namespace or a table. For `monitor`, always `*`."}
    AccessList:
      type: object
      required: [keys, grants]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/AccessKey"}}
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
    ChangeAccess:
      type: object
      description: From 1 to 1,024 keys and grants in all. What is removed goes first, and must exist.
      properties:
        add_keys: {type: array, items: {$ref: "#/components/schemas/AccessKey"}}
        remove_keys: {type: array, items: {type: string}, description: By their ids.}
        add_grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        remove_grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}

    # ---- The cluster
    RestoreList:
      type: object
      required: [restores, quarantined, more]
      properties:
        unnoticed: {type: boolean, description: The quarantined tables come from a catalog that required no notices when it was backed up.}
        restores:
          type: array
          items:
            type: object
            description: Whatever had a version between these two is lost.
            required: [cluster, backup_version, version]
            properties:
              cluster: {type: string, description: The id of the cluster that was backed up.}
              voters: {type: array, items: {type: string}, description: "The URLs of its voters, if its backup names them."}
              backup_version: {$ref: "#/components/schemas/Version"}
              version: {$ref: "#/components/schemas/Version"}
        quarantined: {type: array, items: {$ref: "#/components/schemas/TableName"}}
        more: {type: boolean}
    ForgetDeparture:
      type: object
      required: [table, version, source]
      properties:
        table: {$ref: "#/components/schemas/TableName"}
        version: {$ref: "#/components/schemas/Version", description: That of the departed source.}
        source: {type: string}
    RecordBackup:
      type: object
      properties:
        version: {$ref: "#/components/schemas/Version", description: "Without it, the present version is protected, unless another is already."}
        copy: {type: boolean, description: "A casual copy is about to be taken. No version is protected, but changes need notices from then on. It needs level 14."}
    ReleaseBackup:
      type: object
      properties: {}
    LiftQuarantine:
      type: object
      required: [tables]
      properties:
        tables: {type: array, minItems: 1, items: {$ref: "#/components/schemas/TableName"}}
    Voters:
      type: object
      required: [leader, voters]
      properties:
        leader: {$ref: "#/components/schemas/Member"}
        voters: {type: array, items: {$ref: "#/components/schemas/Member"}}
        as_of: {type: integer, format: int64, description: "In a listing, what a change of the voters should name."}
    NodeList:
      type: object
      required: [nodes]
      properties:
        nodes:
          type: array
          items:
            type: object
            required: [member]
            properties:
              member: {$ref: "#/components/schemas/Member"}
              status: {$ref: "#/components/schemas/NodeStatus"}
    NodeStatus:
      type: object
      required: [cluster, member, role, term, voters, version, first_log_index, last_log_index]
      properties:
        cluster: {type: string, description: The cluster's id.}
        member: {$ref: "#/components/schemas/Member"}
        role:
          type: string
          enum: [leader, follower, candidate, closed, catching_up, outsider, replica]
          description: |
            `closed`: starting, and passing no Raft traffic until it has heard from the other voters.
            `catching_up`: behind what the cluster may have saved with its help, or a read replica that is loading.
            `outsider`: waiting to be added, or removed.
            `replica`: a read replica that has caught up. Its `term` and `first_log_index` are 0.
        term: {$ref: "#/components/schemas/Number"}
        leader: {$ref: "#/components/schemas/Member"}
        voters: {type: array, items: {$ref: "#/components/schemas/Member"}}
        replicas: {type: array, items: {$ref: "#/components/schemas/Member"}, description: The read replicas that it has heard from lately.}
        waiting_for: {type: string, description: "What keeps it from answering clients, and what to do about it."}
        version: {$ref: "#/components/schemas/Version", description: The newest that it has applied.}
        first_log_index: {$ref: "#/components/schemas/Number"}
        last_log_index: {$ref: "#/components/schemas/Number"}
        level: {type: integer, description: "The catalog's format level, as far as it has applied the log."}
        supported_level: {type: integer, description: The newest that its release supports.}

    # ---- Errors
    Problem:
      type: object
      required: [code, message]
      properties:
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string, description: What was expected and what was found. Programs must not branch on it.}
        retry_after_ms:
          type: integer
          description: >-
            With some `overloaded`: how long to wait before asking this node again. It is finer than `Retry-After`.
            1000 or more means that the overload has lasted for seconds.
      examples:
        - {code: malformed, message: "expected a table as namespace.name; found 'events'"}
    ErrorCode:
      description: Stable. Each begins with the status that it has in a problem. A refusal's status is always 409.
      type: string
      oneOf:
        - {const: malformed, description: "400. The request cannot be parsed, or a value is out of range."}
        - {const: too_large, description: "413. The request, or what it would create, passes a limit."}
        - {const: unknown_route, description: 404. No operation has this method and path.}
        - {const: id_reused, description: "422. The request id was used before, for a different request."}
        - {const: unknown_table, description: "404."}
        - {const: unknown_source, description: "404."}
        - {const: unknown_lane, description: "404."}
        - {const: unknown_column, description: "404."}
        - {const: unknown_pin, description: "404. It was released, has expired, or was never taken."}
        - {const: table_exists, description: "409."}
        - {const: source_exists, description: "409."}
        - {const: column_exists, description: 409. Names must differ in more than case.}
        - {const: pin_exists, description: "409."}
        - {const: wrong_source_kind, description: 409. The change does not apply to that kind of source.}
        - {const: source_not_empty, description: 409. Only a source that shows no rows can be detached.}
        - {const: wrong_log, description: "409. The log is not the one whose identity the table has recorded, or cannot be shown to be."}
        - {const: claim_held, description: 409. Another live claim of the same kind covers one of the lanes.}
        - {const: claim_ended, description: "409. The claim was taken over, released or has expired, or was never granted."}
        - {const: claim_mismatch, description: "409. The claim is live, but for another table, source, kind or lane."}
        - {const: backward_range, description: 409. A range ends before it begins.}
        - {const: overlapping_ranges, description: 409. A change names one lane twice.}
        - {const: bound_behind, description: 409. The bound or revision has moved past the one named.}
        - {const: bound_ahead, description: 409. The lane has not reached that position or revision.}
        - {const: snapshot_moved, description: "409. A fold names a snapshot that is not current, or a manifest that is not listed."}
        - {const: foreign_file, description: "409. A file's name lacks the change's token, leads out of its source, or is listed already."}
        - {const: too_many_manifests, description: 409. Hand-offs resume once the file store is folded.}
        - {const: range_corrected, description: 409. A row of the range was corrected or published after the revision that was copied.}
        - {const: row_sealed, description: 409. A mover has sealed the row.}
        - {const: row_left, description: 409. The row has left the row store.}
        - {const: progress_changed, description: 409. The note does not have the expected tag.}
        - {const: schema_changed, description: 409. The change was made against a schema that is no longer good for it.}
        - {const: narrowing_type, description: 409. The new type is not a widening of the old one.}
        - {const: bad_mapping, description: "409. A mapping misses a column, names an unknown one, or uses a field that it may not."}
        - {const: bad_schema, description: "409. The schema would have no column, or would lose a key column."}
        - {const: restored, description: 410. The version was lost when the catalog was restored from a backup. Read a new cut.}
        - {const: quarantined, description: 409. The table was restored and its stores have not been checked yet.}
        - {const: over_budget, description: "409. The voters could not hold it, or its namespace has had its share. It may fit later. See admission.md."}
        - {const: below_horizon, description: 410. The version is older than the horizon.}
        - {const: future_version, description: 409. The catalog has not reached that version.}
        - {const: other_catalog, description: "421. The node serves another catalog than `Fedcat-Catalog` names. Ask another node."}
        - {const: bad_membership, description: "409. The voters cannot be changed that way, or the node is in the wrong state."}
        - {const: unauthenticated, description: "401. The credential is missing, unknown, revoked or expired."}
        - {const: forbidden, description: "403. The principal lacks a grant, or the claim or pin is another's."}
        - {const: bad_access, description: "409. The key or grant to remove does not exist, or the key to add does."}
        - {const: unavailable, description: "503. No majority was reached in time. Retry, on any node."}
        - {const: overloaded, description: 503. The node has too much waiting. Retry after a pause of `retry_after_ms` if that is given.}
        - {const: internal, description: 500. A bug in fedcat. Nothing was changed.}
        - {const: level_too_low, description: "422. The request needs `fedcat cluster upgrade` first. Nothing was changed."}
        - {const: notice_needed, description: "409. The change would make earlier backups misleading. Make it with the `fedcat` command, or set `noticed`."}
