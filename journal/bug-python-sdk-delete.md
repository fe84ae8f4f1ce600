# The Python SDK answered 501 to the deletion of a schedule (N14)

**Found by** an independent test of the SDKs. `check` failed a correct Python host that declared `schedules`.

**Cause.** The route existed, but `BaseHTTPRequestHandler` dispatches by method name and the handler had no `do_DELETE`. No test called `serve_host`.

**Fix.** The handler serves `DELETE`. **Test:** `ServeHostTest` in `sdk/python/test_effectcert.py`. No cost.
