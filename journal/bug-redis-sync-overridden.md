# `arguments` could turn off the built-in Redis's sync (L13)

**Found by** reading. The manifest's options came last, and the last value holds, against BU7.

**Fix.** A manifest that sets `appendonly`, `appendfsync` or `no-appendfsync-on-rewrite` to another value is refused with the field's name. The harness's values also
come last now, which covers an included file. Overriding silently was rejected: the certificate would list an option that was not in effect.

**Test.** Two cases of `ManifestsTest`. **Cost:** such a manifest must run Redis with `command`.
