openapi: 3.1.0
info:
  title: privacy-relay controller API
  version: '1'
  description: >-
    Served over HTTPS at each controller's http_address. Any controller of any cell answers every operation except
    listStreams of one cell. A forwarded response names the cell that served it in the header privacy-relay-cell.
    Identifiers and versions are 64-bit, so they are decimal strings. Pool capacity and load
    are in dispatches per second. Any request can also get an Error with the status 400, 408, 413, 415, 417,
    431 or 501 if it is not valid HTTP/1.1 or exceeds a limit of security.md, or 503 if too many are in progress.
servers:
  - url: https://{http_address}
    variables:
      http_address: {default: '127.0.0.1:7110'}
security:
  - adminToken: []
paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: Summarize this controller's view
      responses:
        '200':
          description: This controller's view
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
  /v1/scrape-targets:
    get:
      operationId: listScrapeTargets
      summary: List the HTTP addresses of this cell's nodes, as Prometheus's HTTP service discovery expects
      security: []
      responses:
        '200':
          description: The configured nodes, and the relays and workers that are connected to this controller
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [targets, labels]
                  properties:
                    targets: {type: array, items: {type: string}}
                    labels: {type: object, required: [role], properties: {role: {type: string}, cell: {type: string}}}
  /v1/overview:
    parameters:
      - {$ref: '#/components/parameters/cell'}
    get:
      operationId: getOverview
      summary: Give the cluster's verdict and its causes
      parameters:
        - name: search
          in: query
          description: Selects `streams` by a part of the stream ID, the creator ID, the primary's name or `state_text`
          schema: {type: string}
      responses:
        '200':
          description: The leader's view, or this controller's if no leader answers
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Overview'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
  /v1/missing-nodes/{role}/{name}:
    parameters:
      - {name: role, in: path, required: true, schema: {enum: [relay, worker]}}
      - {name: name, in: path, required: true, schema: {type: string}}
      - {$ref: '#/components/parameters/cell'}
    delete:
      operationId: forgetMissingNode
      summary: Stop reporting a node that was removed on purpose
      responses:
        '200':
          description: The node is not reported as missing
          content:
            application/json:
              schema: {type: object}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/lost-relays:
    delete:
      operationId: forgetLostRelays
      summary: Admit new relays although every earlier one is lost, with any force-black that only those hold
      description: Send it to a majority of the controllers.
      responses:
        '200':
          description: New relays join once the earlier leases have ended, unless this controller restarts first
          content:
            application/json:
              schema: {type: object}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409':
          description: An admitted relay still answers, or the controller has not read the store
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Error'}
  /v1/workers:
    parameters:
      - {$ref: '#/components/parameters/cell'}
      - {$ref: '#/components/parameters/partial'}
    get:
      operationId: listWorkers
      summary: List the connected workers
      responses:
        '200':
          description: This controller's view
          content:
            application/json:
              schema: {$ref: '#/components/schemas/WorkerList'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/relays:
    parameters:
      - {$ref: '#/components/parameters/cell'}
      - {$ref: '#/components/parameters/partial'}
    get:
      operationId: listRelays
      summary: List the connected relay event loops
      responses:
        '200':
          description: This controller's view
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RelayList'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/overrides:
    parameters:
      - {$ref: '#/components/parameters/cell'}
      - {$ref: '#/components/parameters/partial'}
    get:
      operationId: listOverrides
      summary: List the overrides in force
      parameters:
        - name: linearizable
          in: query
          description: Waits for the store, so that the list includes every acknowledged change
          schema: {const: true}
        - name: creator
          in: query
          description: Lists only the cell of this creator
          schema: {$ref: '#/components/schemas/Decimal'}
        - name: complete
          in: query
          description: Like linearizable, and first waits for a relay's next message, so that the list includes every direct force-black
          schema: {const: true}
      responses:
        '200':
          description: This controller's view
          content:
            application/json:
              schema: {$ref: '#/components/schemas/OverrideList'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/shards:
    get:
      operationId: getShards
      summary: Read this cell's table of the shards, through the store's consensus
      parameters:
        - $ref: '#/components/parameters/ExpectedCell'
      responses: &shard_responses
        '200':
          description: The table
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ShardTable'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409':
          description: The controller is in another cell, or the table does not permit the change
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Error'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/shards/hints:
    post:
      operationId: addShardHints
      summary: Tell the cell newer owners of the shards that it does not have. Only `privacy-relay shards` should send it.
      parameters:
        - $ref: '#/components/parameters/ExpectedCell'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ShardOwners'}
      responses: *shard_responses
  /v1/shards/move:
    parameters:
      - $ref: '#/components/parameters/ExpectedCell'
    post:
      operationId: startShardMove
      summary: Start to move shards of this cell to another. The leader carries that out.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target_cell, shards]
              properties:
                target_cell: {type: integer}
                shards: {type: array, items: {type: integer}}
      responses: *shard_responses
    delete:
      operationId: cancelShardMove
      summary: Keep the shards of the outgoing move that are not frozen
      responses: *shard_responses
    get:
      operationId: getShardMove
      summary: The progress of the outgoing move. Only the leader answers.
      responses:
        '200':
          description: The progress
          content:
            application/json:
              schema:
                type: object
                required: [copied_record_count, wait]
                properties:
                  copied_record_count: {type: integer}
                  wait: {type: string, description: What the move waits for; empty while it advances}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/streams:
    parameters:
      - {$ref: '#/components/parameters/cell'}
      - {$ref: '#/components/parameters/partial'}
    get:
      operationId: listStreams
      summary: List the admitted streams, oldest first
      parameters:
        - {name: after, in: query, description: The previous page's next_after, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 1000}}
      responses:
        '200':
          description: One page
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StreamList'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '421': {$ref: '#/components/responses/NotLeader'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/creators/{creator}/streams:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    get:
      operationId: listCreatorStreams
      summary: List a creator's last 8 streams with their counters, the newest first
      security: [backendToken: [], adminToken: []]
      responses:
        '200':
          description: The states are linearizable, and the counters up to 1 s old
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CreatorStreamList'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/creators/{creator}/streams/{stream}:
    parameters:
      - {$ref: '#/components/parameters/creator'}
      - {name: stream, in: path, required: true, schema: {$ref: '#/components/schemas/Decimal'}}
    delete:
      operationId: endStream
      summary: End a stream for good, and free its capacity
      security: [backendToken: [], adminToken: []]
      responses:
        '200':
          description: The stream is closed, now or earlier, and no relay emits another verified frame of it
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CreatorStream'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/creators/{creator}/audit:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    get:
      operationId: getAudit
      summary: Read what a creator's streams showed in up to an hour
      security: [backendToken: [], adminToken: []]
      parameters:
        - {name: start, in: query, required: true, description: RFC 3339 or Unix seconds, schema: {type: string}}
        - {name: end, in: query, required: true, description: Exclusive, schema: {type: string}}
      responses:
        '200':
          description: One page
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Audit'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/creators/{creator}/picture:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    get:
      operationId: getPicture
      summary: Get the next output frame of a creator's stream
      responses:
        '200':
          description: A verified or black frame as a binary PGM image
          headers:
            X-Sequence-Number: {schema: {type: string}}
            X-Black-Reason: {description: Present for a black frame, schema: {type: string}}
          content:
            image/x-portable-graymap: {}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '502': {$ref: '#/components/responses/Unavailable'}
        '503': {$ref: '#/components/responses/Unavailable'}
        '504': {$ref: '#/components/responses/Unavailable'}
  /v1/creators/{creator}/black:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    put:
      operationId: forceBlack
      summary: Force a creator's current and later streams to black
      parameters:
        - {$ref: '#/components/parameters/overrideId'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409': {$ref: '#/components/responses/TooManyOverrides'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: undoForceBlack
      summary: Let a creator's streams through again
      parameters:
        - {$ref: '#/components/parameters/expectedOverrideVersion'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '412': {$ref: '#/components/responses/OverridesChanged'}
        '428': {$ref: '#/components/responses/InvalidRequest'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/workers/{name}/quarantine:
    parameters:
      - {$ref: '#/components/parameters/name'}
      - {$ref: '#/components/parameters/cell'}
    put:
      operationId: quarantineWorker
      summary: Keep a worker in quarantine
      parameters:
        - {$ref: '#/components/parameters/overrideId'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/TooManyOverrides'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: undoQuarantineWorker
      summary: Let canaries decide a worker's state again
      parameters:
        - {$ref: '#/components/parameters/expectedOverrideVersion'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '412': {$ref: '#/components/responses/OverridesChanged'}
        '428': {$ref: '#/components/responses/InvalidRequest'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/workers/{name}/drain:
    parameters:
      - {$ref: '#/components/parameters/name'}
      - {$ref: '#/components/parameters/cell'}
    put:
      operationId: drainWorker
      summary: Send a worker no new frames
      parameters:
        - {$ref: '#/components/parameters/overrideId'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/TooManyOverrides'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: undoDrainWorker
      summary: Send a worker frames again
      parameters:
        - {$ref: '#/components/parameters/expectedOverrideVersion'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '412': {$ref: '#/components/responses/OverridesChanged'}
        '428': {$ref: '#/components/responses/InvalidRequest'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/relays/{name}/drain:
    parameters:
      - {$ref: '#/components/parameters/name'}
      - {$ref: '#/components/parameters/cell'}
    put:
      operationId: drainRelay
      summary: Move every stream off a relay
      parameters:
        - {$ref: '#/components/parameters/overrideId'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/TooManyOverrides'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: undoDrainRelay
      summary: Assign streams to a relay again
      parameters:
        - {$ref: '#/components/parameters/expectedOverrideVersion'}
      responses:
        '200': {$ref: '#/components/responses/OverrideStored'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '412': {$ref: '#/components/responses/OverridesChanged'}
        '428': {$ref: '#/components/responses/InvalidRequest'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/faces/{creator}:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    put:
      operationId: registerFace
      summary: Register or replace a creator's face
      security: [faceToken: [], backendToken: []]
      parameters:
        - {$ref: '#/components/parameters/expectedVersion'}
        - {$ref: '#/components/parameters/requestId'}
        - {$ref: '#/components/parameters/staleConflict'}
      requestBody: {$ref: '#/components/requestBodies/Face'}
      responses:
        '200': {$ref: '#/components/responses/FaceAcknowledged'}
        '307': {$ref: '#/components/responses/VersionRequired'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409': {$ref: '#/components/responses/VersionConflict'}
        '413': {$ref: '#/components/responses/BodyTooLarge'}
        '422': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unavailable'}
    get:
      operationId: getFace
      summary: Read a creator's face
      security: [faceToken: [], backendToken: []]
      responses:
        '200':
          description: The current face
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Face'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404':
          description: Never registered (version 0) or deleted
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FaceError'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: deleteFace
      summary: Delete a creator's face
      security: [faceToken: [], backendToken: []]
      parameters:
        - {$ref: '#/components/parameters/expectedVersion'}
        - {$ref: '#/components/parameters/requestId'}
        - {$ref: '#/components/parameters/staleConflict'}
      responses:
        '200': {$ref: '#/components/responses/FaceAcknowledged'}
        '307': {$ref: '#/components/responses/VersionRequired'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409': {$ref: '#/components/responses/VersionConflict'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/faces/{creator}/guests:
    parameters:
      - {$ref: '#/components/parameters/creator'}
    get:
      operationId: listGuests
      summary: List the guests who have not expired, in a cluster that carries video
      security: [faceToken: [], backendToken: []]
      responses:
        '200':
          description: The current guests
          content:
            application/json:
              schema: {$ref: '#/components/schemas/GuestList'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/faces/{creator}/guests/{guest}:
    parameters:
      - {$ref: '#/components/parameters/creator'}
      - {name: guest, in: path, required: true, schema: {type: string, pattern: '^[A-Za-z0-9_-]{1,64}$'}}
      - {$ref: '#/components/parameters/expectedVersion'}
      - {$ref: '#/components/parameters/requestId'}
      - {name: redirect_on_conflict, in: query, description: Set by a redirect; 307 replaces 409, schema: {type: boolean}}
    put:
      operationId: addGuest
      summary: Add or replace a guest
      security: [faceToken: [], backendToken: []]
      parameters:
        - {name: expires_at, in: query, description: RFC 3339 or Unix seconds, schema: {type: string}}
      requestBody: {$ref: '#/components/requestBodies/Face'}
      responses:
        '200': {$ref: '#/components/responses/FaceAcknowledged'}
        '307': {$ref: '#/components/responses/VersionRequired'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '409': {$ref: '#/components/responses/VersionConflict'}
        '413': {$ref: '#/components/responses/BodyTooLarge'}
        '422': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unavailable'}
    delete:
      operationId: revokeGuest
      summary: Revoke a guest
      description: After the 404 for an unknown guest, no earlier request can add that guest either.
      security: [faceToken: [], backendToken: []]
      responses:
        '200': {$ref: '#/components/responses/FaceAcknowledged'}
        '307': {$ref: '#/components/responses/VersionRequired'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '404': {$ref: '#/components/responses/NotFound'}
        '409': {$ref: '#/components/responses/VersionConflict'}
        '503': {$ref: '#/components/responses/Unavailable'}
  /v1/faces/import:
    post:
      operationId: importFaces
      summary: Register the faces of creators that were never registered
      parameters:
        - {$ref: '#/components/parameters/requestId'}
      requestBody:
        description: At most 256 KiB
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Import'}
      responses:
        '200':
          description: Every face is acknowledged or skipped
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ImportResult'}
        '400': {$ref: '#/components/responses/InvalidRequest'}
        '401': {$ref: '#/components/responses/MissingToken'}
        '403': {$ref: '#/components/responses/DeniedToken'}
        '413': {$ref: '#/components/responses/BodyTooLarge'}
        '503': {$ref: '#/components/responses/Unavailable'}
webhooks:
  events:
    post:
      operationId: receiveEvents
      summary: What the controllers send to events.url, signed by the convention Standard Webhooks
      security: []
      parameters:
        - {name: webhook-id, in: header, required: true, schema: {type: string}}
        - {name: webhook-timestamp, in: header, required: true, schema: {type: integer}}
        - {name: webhook-signature, in: header, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/EventBatch'}
      responses:
        2XX: {description: Any other answer makes the controller repeat the request}
components:
  securitySchemes:
    adminToken:
      {type: http, scheme: bearer, bearerFormat: JWT, description: privacy-relay token --action admin}
    backendToken:
      {type: http, scheme: bearer, bearerFormat: JWT, description: privacy-relay token --action backend}
    faceToken:
      {type: http, scheme: bearer, bearerFormat: JWT, description: privacy-relay token --action face --creator ID}
  parameters:
    ExpectedCell:
      name: cell
      in: query
      description: A controller of another cell refuses the request
      schema: {type: integer}
    creator: {name: creator, in: path, required: true, schema: {$ref: '#/components/schemas/Decimal'}}
    name: {name: name, in: path, required: true, description: The node's --name, schema: {type: string}}
    cell:
      name: cell
      in: query
      description: Selects one cell. Without it, a list covers every cell, and a node is searched in all; a name that several have gets 409.
      schema: {type: integer}
    partial:
      name: partial
      in: query
      description: Names a cell that does not answer in missing_cells, instead of failing with 503
      schema: {const: true}
    expectedVersion:
      name: expected_version
      in: query
      description: The version that the write replaces; 0 if the creator was never registered
      schema: {$ref: '#/components/schemas/Decimal'}
    staleConflict:
      name: stale_conflict
      in: query
      description: Lets a 409 name a version that is no longer current, which is faster
      schema: {type: boolean, default: false}
    requestId:
      name: request_id
      in: query
      description: >-
        New for each write. A retry with the same value and content is not applied twice. Without expected_version,
        that holds until 7 later writes to the creator.
      schema: {type: string, maxLength: 128, pattern: '^[A-Za-z0-9_-]+$'}
    overrideId:
      name: override_id
      in: query
      description: >-
        Random. A repetition with the same ID and path does not set the override again after its removal; is_set is
        then false. A backup has only the last 1,024 IDs.
      schema: {$ref: '#/components/schemas/Decimal'}
    expectedOverrideVersion:
      name: expected_version
      in: query
      required: true
      description: The version in GET /v1/overrides, or an undo_version. It keeps a delayed removal from undoing a later override.
      schema: {$ref: '#/components/schemas/OverrideVersion'}
  requestBodies:
    Face:
      description: >-
        For a controller, a reference face of 16 to 4,096 bytes, or to 16,384 in a cluster that carries video.
        For an enroller, which serves only these two operations, one to five photographs of 24 MiB in all.
      required: true
      content:
        application/octet-stream: {}
        image/*: {}
        multipart/form-data:
          schema:
            type: object
            properties:
              photograph: {type: array, minItems: 1, maxItems: 5, items: {type: string, format: binary}}
  responses:
    Refused:
      description: A photograph or the guest is refused; nothing was written
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Refusal'}
    OverridesChanged:
      description: expected_version is not the current version of the overrides; nothing was changed
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    OverrideStored:
      description: The change is durable, and in effect on every relay that can show a frame
      content:
        application/json:
          schema: {$ref: '#/components/schemas/OverrideChange'}
    FaceAcknowledged:
      description: Every frame ingested from now on uses this version or is black
      content:
        application/json:
          schema: {$ref: '#/components/schemas/FaceVersion'}
    VersionRequired:
      description: Nothing was written; repeat the request at the Location header
      content:
        application/json:
          schema: {$ref: '#/components/schemas/FaceError'}
    VersionConflict:
      description: expected_version is not the current version
      content:
        application/json:
          schema: {$ref: '#/components/schemas/FaceError'}
    InvalidRequest:
      description: A parameter or the body is invalid
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    BodyTooLarge:
      description: The body exceeds 256 KiB, or 24 MiB on an enroller; nothing was written
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    MissingToken:
      description: The Authorization header is missing
      headers:
        WWW-Authenticate: {schema: {const: Bearer realm="privacy-relay"}}
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    DeniedToken:
      description: The token is invalid, expired or for another action or creator
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    NotFound:
      description: No such connected node, live stream or guest
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    TooManyOverrides:
      description: 4,096 overrides are set, or override_id was used before an upgrade from c7dc7ce had ended and the override is not set
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    NotLeader:
      description: This controller is not the leader
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
    Unavailable:
      description: A temporary failure; a write may still take effect
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
  schemas:
    ShardOwners:
      type: object
      description: Each list has one element for each of the 1,024 shards
      required: [owners, epochs]
      properties:
        owners: {type: array, items: {type: integer}}
        epochs: {type: array, items: {type: integer}, description: 0 while the shard has no owner}
    ShardTable:
      allOf:
        - $ref: '#/components/schemas/ShardOwners'
        - type: object
          required: [cell, states]
          properties:
            cell: {type: integer}
            states: {type: array, items: {enum: [foreign, served, leaving, frozen, arriving]}}
            target_cell: {type: integer, description: Of the outgoing move}
            source_cell: {type: integer, description: Of the incoming move}
            is_erasing: {type: boolean, description: The store may still have records of foreign shards}
    Decimal: {type: string, pattern: '^[0-9]+$'}
    OverrideVersion:
      description: With several cells, a list of CELL:VERSION
      type: string
      pattern: '^([0-9]+|[0-9]+:[0-9]+(,[0-9]+:[0-9]+)*)?$'
    Cell: {type: integer, description: Present in a list of several cells}
    MissingCells:
      description: Present in a list of several cells. Their items are lacking.
      type: array
      items: {type: object, required: [cell, error]}
    OverrideKind: {enum: [force-black, quarantine-worker, drain-worker, drain-relay]}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {type: string}
        cause: {enum: [unknown_guest]}
    Status:
      type: object
      additionalProperties: false
      required: [is_leader, term, is_admitting, healthy_worker_count, quarantined_worker_count, worker_count,
        ready_relay_count, relay_count, stream_count, shed_stream_count, capacity, admission_limit,
        admitted_load, registry]
      properties:
        cell: {type: integer}
        cell_ids: {type: array, items: {type: integer}, description: The cells in this controller's configuration}
        is_leader: {type: boolean}
        term: {type: integer}
        store_error: {type: string, description: Empty while the store answers this controller}
        is_admitting: {type: boolean}
        healthy_worker_count: {type: integer}
        quarantined_worker_count: {type: integer}
        worker_count: {type: integer}
        ready_relay_count: {type: integer}
        relay_count: {type: integer}
        stream_count: {type: integer, description: 0 on a follower}
        shed_stream_count: {type: integer, description: 0 on a follower}
        capacity: {type: number, description: Of the healthy workers}
        admission_limit: {type: number}
        admitted_load: {type: number, description: 0 on a follower}
        registry: {$ref: '#/components/schemas/RegistryStatus'}
    RegistryStatus:
      type: object
      additionalProperties: false
      required: [is_ready, alarm, waits, revision, leased_relay_count]
      properties:
        is_ready: {type: boolean}
        alarm: {type: string, description: Not empty while the store's content is refused}
        waits: {type: array, items: {type: string}, description: 'What delays writes or new relays on this controller, and why'}
        revision: {$ref: '#/components/schemas/Decimal'}
        leased_relay_count: {type: integer}
    WorkerList:
      type: object
      additionalProperties: false
      required: [workers]
      properties:
        missing_cells: {$ref: '#/components/schemas/MissingCells'}
        workers: {type: array, items: {$ref: '#/components/schemas/Worker'}}
    Worker:
      type: object
      additionalProperties: false
      required: [name, state, address, failure_domain, slot_count, capacity, quarantine_count,
        quarantine_cause]
      properties:
        cell: {$ref: '#/components/schemas/Cell'}
        name: {type: string}
        state: {enum: [probation, healthy, quarantined, draining]}
        address: {type: string}
        failure_domain: {type: string}
        slot_count: {type: integer}
        capacity: {type: number, description: 0 unless healthy}
        quarantine_count: {type: integer, description: Since this controller started}
        quarantine_cause: {enum: ['', wrong_canary, canary_timeouts, wrong_frames]}
    RelayList:
      type: object
      additionalProperties: false
      required: [relays]
      properties:
        missing_cells: {$ref: '#/components/schemas/MissingCells'}
        relays: {type: array, items: {$ref: '#/components/schemas/Relay'}}
    Relay:
      type: object
      additionalProperties: false
      required: [node_name, address, failure_domain, is_ready, is_draining, primary_stream_count,
        standby_stream_count, subscriber_count, verified_frame_count, black_frame_count, p50_delay_ms,
        p99_delay_ms, is_ejected, canary_delay_ms]
      properties:
        cell: {$ref: '#/components/schemas/Cell'}
        node_name: {type: string}
        address: {type: string}
        failure_domain: {type: string}
        is_ready: {type: boolean}
        is_draining: {type: boolean, description: This controller has asked it to drain}
        is_ejected: {type: boolean, description: The leader has found it gray}
        canary_delay_ms: {type: number, description: The 95th percentile over the last 1.5 s}
        primary_stream_count: {type: integer, description: 0 on a follower}
        standby_stream_count: {type: integer, description: 0 on a follower}
        subscriber_count: {type: integer}
        verified_frame_count: {type: integer, description: Since the relay started}
        black_frame_count: {type: integer, description: Since the relay started}
        p50_delay_ms: {type: number, description: Over the last second}
        p99_delay_ms: {type: number, description: Over the last second}
    StreamList:
      type: object
      additionalProperties: false
      required: [streams, next_after]
      properties:
        missing_cells: {$ref: '#/components/schemas/MissingCells'}
        streams: {type: array, items: {$ref: '#/components/schemas/Stream'}}
        next_after: {type: [string, 'null'], description: Null on the last page}
    Stream:
      type: object
      additionalProperties: false
      required: [stream_id, creator_id, primary, standby, frames_per_second, bytes_per_second, is_active,
        is_shed, is_forced_black]
      properties:
        cell: {$ref: '#/components/schemas/Cell'}
        stream_id: {$ref: '#/components/schemas/Decimal'}
        creator_id: {$ref: '#/components/schemas/Decimal'}
        primary: {type: string}
        standby: {type: [string, 'null']}
        frames_per_second: {type: number, description: As declared}
        bytes_per_second: {type: number, description: As declared}
        is_active: {type: boolean, description: A publisher has opened it}
        is_shed: {type: boolean}
        is_forced_black: {type: boolean}
    Time: {type: string, format: date-time}
    EventBatch:
      type: object
      required: [type, timestamp, data]
      properties:
        type: {const: events.batch}
        timestamp: {$ref: '#/components/schemas/Time'}
        data:
          type: object
          required: [events]
          properties:
            events: {type: array, minItems: 1, items: {$ref: '#/components/schemas/Event'}}
    Event:
      type: object
      additionalProperties: false
      required: [id, type, timestamp, data]
      properties:
        id: {type: string, description: The same in each delivery of the event}
        type:
          enum: [stream.started, stream.ended, stream.refused, stream.black, stream.recovered, stream.creator_hidden,
            stream.creator_visible, events.dropped]
        timestamp: {$ref: '#/components/schemas/Time'}
        data:
          type: object
          additionalProperties: false
          properties:
            creator_id: {$ref: '#/components/schemas/Decimal', description: Except in events.dropped}
            stream_id: {$ref: '#/components/schemas/Decimal', description: Except in events.dropped and stream.refused}
            reason: {type: string, description: 'In stream.ended, stream.refused and stream.black'}
            frame_count: {type: [integer, 'null'], description: In stream.ended; null unless its publisher has ended it}
            description: {type: string, description: In stream.refused}
            retry_after_ms: {type: integer, description: In stream.refused}
            count: {type: integer, description: In events.dropped}
    CreatorStreamList:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/CreatorStream'}}
    CreatorStream:
      type: object
      additionalProperties: false
      required: [stream_id, creator_id, state, start_time, end_time, frame_count, counters]
      properties:
        stream_id: {$ref: '#/components/schemas/Decimal'}
        creator_id: {$ref: '#/components/schemas/Decimal'}
        state: {enum: [open, ended, terminated, replaced, expired]}
        start_time: {type: [string, 'null'], format: date-time}
        end_time: {type: [string, 'null'], format: date-time}
        frame_count: {type: [integer, 'null'], description: Once a relay or the publisher has reported the end}
        counters:
          type: [object, 'null']
          description: Null if this controller has no report of a frame
          additionalProperties: false
          required: [verified, black, black_reasons, hedged, creator_hidden, guest_shown]
          properties:
            verified: {type: integer}
            black: {type: integer}
            black_reasons: {type: object, additionalProperties: {type: integer}}
            hedged: {type: integer, description: Also verified by the standby}
            creator_hidden: {type: integer, description: Verified pictures without the creator's face}
            guest_shown: {type: integer}
    Audit:
      type: object
      additionalProperties: false
      required: [creator_id, start, end, next_start, is_confirmed, verified_frame_count, black_frame_count,
        intervals, unconfirmed]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time', description: 'Of this page, and not in the future'}
        next_start: {type: [string, 'null'], format: date-time, description: Null on the last page}
        is_confirmed: {type: boolean, description: Every frame of this page has a sealed record}
        verified_frame_count: {type: integer}
        black_frame_count: {type: integer}
        intervals: {type: array, items: {$ref: '#/components/schemas/AuditInterval'}}
        unconfirmed:
          type: array
          items: {type: object, required: [start, end, reasons]}
    AuditInterval:
      type: object
      additionalProperties: false
      required: [stream_id, first_sequence, frame_count, first_time, last_time, outcome, reason, shows_scene, shown]
      properties:
        stream_id: {$ref: '#/components/schemas/Decimal'}
        first_sequence: {type: integer}
        frame_count: {type: integer}
        first_time: {$ref: '#/components/schemas/Time'}
        last_time: {$ref: '#/components/schemas/Time'}
        outcome: {enum: [verified, black]}
        reason: {type: [string, 'null'], description: Of black frames}
        shows_scene: {type: [boolean, 'null']}
        shown:
          type: [array, 'null']
          description: Null, like shows_scene, if the records do not say, as for synthetic frames
          items:
            type: object
            additionalProperties: false
            required: [person, guest_id, max_distance]
            properties:
              person: {enum: [creator, guest]}
              guest_id: {type: [string, 'null']}
              max_distance: {type: number, description: From that person's registered face}
    Verdict: {enum: [healthy, degraded, failing]}
    NodeHealthList:
      type: array
      items:
        type: object
        required: [address, is_leader, error]
        properties:
          error: {type: string, description: Why it does not serve; empty if it does}
    Overview:
      type: object
      additionalProperties: false
      required: [verdict, findings, controller_index, admission, frames, controllers, store, missing_nodes, streams,
                 relay_streams]
      properties:
        cells:
          description: Present with several cells. The verdict is null if the cell has not answered.
          type: array
          items: {type: object, required: [cell, verdict, admission]}
        missing_cells: {$ref: '#/components/schemas/MissingCells'}
        verdict: {$ref: '#/components/schemas/Verdict'}
        findings:
          type: array
          description: The most severe is first
          items:
            type: object
            required: [severity, text]
            properties:
              severity: {$ref: '#/components/schemas/Verdict'}
        controller_index: {type: [integer, 'null'], description: The controller whose view this is}
        admission:
          type: [object, 'null']
          description: Null without a leader
          required: [stream_count, shed_stream_count, room_stream_count, binding_limit, binding_limit_text]
        frames:
          type: object
          description: Rates over 3 s, and the delay of the slowest relay
          required: [frames_per_second, black_per_million, black_reasons, p50_delay_ms, p99_delay_ms]
          properties:
            black_reasons:
              type: array
              items: {type: object, required: [reason, explanation, frames_per_second]}
        controllers: {$ref: '#/components/schemas/NodeHealthList'}
        store:
          type: object
          required: [write_error, members]
          properties:
            write_error: {type: string, description: Empty while writes succeed}
            members: {$ref: '#/components/schemas/NodeHealthList'}
        missing_nodes:
          type: array
          items: {type: object, required: [role, name, absent_seconds]}
        streams:
          type: array
          description: The searched creator's stream, and up to 51 of the oldest other matches
          items:
            type: object
            required: [stream_id, creator_id, primary, state, state_text]
            properties:
              state: {enum: [live, idle, shed, waiting, no_relay], description: An `idle` stream has had no frame for 2 s}
              state_text: {type: string, description: As the page shows it}
        ready_relays: {type: array, items: {type: string}, description: Node names}
        relay_streams:
          type: object
          description: The numbers of primary and of standby streams, by relay address
          additionalProperties: {type: array, items: {type: integer}}
    OverrideList:
      type: object
      additionalProperties: false
      required: [overrides, version]
      properties:
        missing_cells: {$ref: '#/components/schemas/MissingCells'}
        version: {$ref: '#/components/schemas/OverrideVersion'}
        overrides: {type: array, items: {$ref: '#/components/schemas/Override'}}
        is_complete:
          type: boolean
          description: False if no relay has this controller's lease, so that a direct force-black may be missing
        fingerprints:
          description: >-
            By "KIND TARGET". Each request that sets an override changes its fingerprint. After a 412, repeat a
            removal only if the fingerprint is unchanged.
          type: object
          additionalProperties: {$ref: '#/components/schemas/Decimal'}
    Override:
      type: object
      additionalProperties: false
      required: [kind, target]
      properties:
        version: {$ref: '#/components/schemas/OverrideVersion', description: That of its cell}
        cell: {$ref: '#/components/schemas/Cell'}
        kind: {$ref: '#/components/schemas/OverrideKind'}
        target: {type: string}
    OverrideChange:
      type: object
      additionalProperties: false
      required: [kind, target, is_set]
      properties:
        kind: {$ref: '#/components/schemas/OverrideKind'}
        target: {type: string}
        is_set: {type: boolean}
        undo_version:
          description: Present if this request alone set the override. A removal that expects it undoes no other change.
          type: string
    FaceVersion:
      type: object
      additionalProperties: false
      required: [creator_id, version]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        version: {$ref: '#/components/schemas/Decimal'}
    Face:
      type: object
      additionalProperties: false
      required: [creator_id, version, reference_base64]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        version: {$ref: '#/components/schemas/Decimal'}
        reference_base64: {type: string, contentEncoding: base64}
    FaceError:
      type: object
      additionalProperties: false
      required: [creator_id, version, error]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        version: {$ref: '#/components/schemas/Decimal', description: 'The current version, except in a 409 with stale_conflict'}
        error: {type: string}
        may_have_applied:
          description: Present in a 409 if an earlier attempt of this write would no longer be recognized
          const: true
    Refusal:
      type: object
      additionalProperties: false
      required: [error, cause]
      properties:
        error: {type: string}
        cause:
          enum: [no_face, face_too_small, blurred, off_center, multiple_faces, different_persons, unsupported_format,
            undecodable, photograph_count, creator_not_registered, too_many_guests, model_mismatch]
        photograph_index: {type: integer, description: From 0}
    GuestList:
      type: object
      additionalProperties: false
      required: [creator_id, version, guests]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        version: {$ref: '#/components/schemas/Decimal'}
        guests:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [guest_id, expires_at, photograph_count]
            properties:
              guest_id: {type: string}
              expires_at: {type: [string, 'null'], format: date-time}
              photograph_count: {type: integer}
    Import:
      type: object
      additionalProperties: false
      required: [faces]
      properties:
        faces: {type: array, items: {$ref: '#/components/schemas/ImportedFace'}}
    ImportedFace:
      type: object
      additionalProperties: false
      required: [creator_id, reference_base64]
      properties:
        creator_id: {$ref: '#/components/schemas/Decimal'}
        reference_base64: {type: string, contentEncoding: base64}
    ImportResult:
      type: object
      additionalProperties: false
      required: [imported_count, skipped_count]
      properties:
        imported_count: {type: integer}
        skipped_count: {type: integer}
