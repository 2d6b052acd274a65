openapi: 3.1.0
info:
  title: Keybraid keys
  version: 0.6.0
  description: ETSI GS QKD 014 as a node serves it. api.md has the rules, the limits and the operator's calls.
  license: { name: MIT or Apache-2.0, identifier: MIT OR Apache-2.0 }
security:
  - certificate: []
paths:
  /api/v1/keys/{peer}/status:
    parameters:
      - $ref: "#/components/parameters/Peer"
    get:
      operationId: status
      summary: As master, see how much key is ready for a slave, and start relaying some
      responses:
        "200":
          description: What is ready, and the limits
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "4XX": { $ref: "#/components/responses/Denial" }
        "503": { $ref: "#/components/responses/Refusal" }
  /api/v1/keys/{peer}/enc_keys:
    parameters:
      - $ref: "#/components/parameters/Peer"
      - $ref: "#/components/parameters/IdempotencyKey"
    get:
      operationId: encKeysByQuery
      summary: As master, get new keys to share with a slave
      parameters:
        - { name: number, in: query, schema: { $ref: "#/components/schemas/Number" } }
        - { name: size, in: query, schema: { $ref: "#/components/schemas/Size" } }
      responses: &keys
        "200": { $ref: "#/components/responses/Keys" }
        "4XX": { $ref: "#/components/responses/Denial" }
        "503": { $ref: "#/components/responses/Refusal" }
    post:
      operationId: encKeys
      summary: The same, with extensions
      requestBody:
        content:
          application/json:
            schema: { $ref: "#/components/schemas/KeyRequest" }
      responses: *keys
  /api/v1/keys/{peer}/dec_keys:
    parameters:
      - $ref: "#/components/parameters/Peer"
      - $ref: "#/components/parameters/IdempotencyKey"
    get:
      operationId: decKey
      summary: As slave, collect a key that a master was given
      parameters:
        - { name: key_ID, in: query, required: true, schema: { $ref: "#/components/schemas/KeyId" } }
      responses: *keys
    post:
      operationId: decKeys
      summary: Collect several, or none if one cannot be given
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/KeyIds" }
      responses: *keys
components:
  securitySchemes:
    certificate:
      type: mutualTLS
      description: The caller must be enrolled at this node, under the name in its certificate
  parameters:
    Peer:
      name: peer
      in: path
      required: true
      description: The other application's SAE ID
      schema: { type: string, minLength: 1 }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A new value for each request. A retry with the same value gets the same keys, for as long as api.md says under "Lost replies".
      schema: { type: string }
  responses:
    Keys:
      description: All the keys asked for
      content:
        application/json:
          schema: { $ref: "#/components/schemas/KeyContainer" }
    Denial:
      description: A final answer from this site. After a 401 with no `keybraid_served_here` in its details, ask a recovery site.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Denial" }
    Refusal:
      description: Not now. Ask again later, or at the node's other machine.
      headers:
        Retry-After: { required: true, description: Seconds, schema: { type: integer, minimum: 0 } }
        Keybraid-Pause-Ms:
          description: In a lasting overload, about how long this pair should make no `enc_keys` call
          schema: { type: integer, minimum: 1 }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Refusal" }
  schemas:
    Number: { type: integer, minimum: 1, maximum: 128, default: 1 }
    Size:
      description: Bits. Under 128 needs enrolment with `--short-keys`.
      type: integer
      minimum: 16
      maximum: 8192
      multipleOf: 8
      default: 256
    KeyId: { type: string, format: uuid }
    KeyRequest:
      type: object
      properties:
        number: { $ref: "#/components/schemas/Number" }
        size: { $ref: "#/components/schemas/Size" }
        extension_mandatory:
          type: array
          items:
            type: object
            properties:
              keybraid_shielded: { type: boolean, description: Split each key over two paths with no relay in common }
            additionalProperties: false
        extension_optional: { type: array, items: { type: object }, description: Ignored unless the key crosses a gateway }
    KeyIds:
      type: object
      required: [key_IDs]
      properties:
        key_IDs:
          type: array
          minItems: 1
          maxItems: 128
          uniqueItems: true
          items:
            type: object
            required: [key_ID]
            properties:
              key_ID: { $ref: "#/components/schemas/KeyId" }
    KeyContainer:
      type: object
      required: [keys]
      properties:
        keys:
          type: array
          minItems: 1
          items:
            type: object
            required: [key_ID, key]
            properties:
              key_ID: { $ref: "#/components/schemas/KeyId" }
              key: { type: string, contentEncoding: base64 }
              key_extension: { type: object, description: What a gateway's peer sent with the key }
        key_container_extension:
          description: Flags that are false are left out
          type: object
          properties:
            keybraid_shielded: { type: boolean, description: Every key is shielded }
            keybraid_gateway: { type: boolean, description: The keys crossed a gateway to another operator }
            keybraid_single_path: { type: boolean, description: A key took only one path }
            keybraid_possible_repeat: { type: boolean, description: The slave may have had a key already }
    Status:
      type: object
      required:
        [source_KME_ID, target_KME_ID, master_SAE_ID, slave_SAE_ID, key_size, stored_key_count, max_key_count,
         max_key_per_request, max_key_size, min_key_size, max_SAE_ID_count]
      properties:
        source_KME_ID: { type: string }
        target_KME_ID: { type: string }
        master_SAE_ID: { type: string }
        slave_SAE_ID: { type: string }
        key_size: { type: integer }
        stored_key_count: { type: integer, description: Keys of 256 bits that are ready. A request can succeed even at 0. }
        max_key_count: { type: integer }
        max_key_per_request: { type: integer }
        max_key_size: { type: integer }
        min_key_size: { type: integer }
        max_SAE_ID_count: { type: integer, const: 0 }
    Denial:
      type: object
      required: [message]
      properties:
        message: { type: string }
        details:
          type: array
          items:
            type: object
            properties:
              keybraid_served_here: { const: true }
    Refusal:
      type: object
      required: [message, details]
      properties:
        message: { type: string }
        details:
          type: array
          minItems: 1
          items:
            type: object
            required: [keybraid_reason]
            properties:
              keybraid_reason:
                type: string
                enum: [shortage, peer_unreachable, catching_up, quota, rate_limit, warming_up, overloaded]
