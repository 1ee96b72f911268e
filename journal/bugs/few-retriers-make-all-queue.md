# A few clients that retry made all others wait for seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestAFewRetriersDoNotMakeAllClientsQueue` in `internal/txn/admission`
- **Found by:** a review of the change before its release

**How it showed.** In the controller's model, at 2.5 times the capacity, a tenth of the refusals were sent again. All clients then waited
for 2 s and more, against 0.07 s with no retries.

**Cause.** A node took refusing for futile once 3% of its refusals were repeats, although nine in ten would have shed their load.

**Fix.** It works out how many repeats there would be if everybody retried, and must also see a quarter of those.

**Cost.** Clients that send over three quarters of their retries to other nodes are refused, as if they did not retry.
