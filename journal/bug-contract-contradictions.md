# The contract contradicted its schema

**Found by** the listing of promises.

- The contract said that an attempt may be stored after 429 or 503, and the schema that its effect is not applied. The gateway does the latter, which is the stronger promise, so the contract now says it.
- The contract limited a payload to 16 KiB, and the schema to 16,384 characters. A payload is copied from its step, which is ASCII, so both hold. The schema now gives the unit.

No behaviour changed. `GatewayRequestTest` and `OpenApiTest` cover the limit.
