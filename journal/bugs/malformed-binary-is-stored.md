# A binary IPv6 network that was cut short was stored as an IPv4 one

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMalformedBinaryValuesAreRefused` and `TestBinaryCharIsOneByte` in `internal/sql/types`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** So `COPY` and parameters also took arrays with unknown flags, and a NaN of the wrong length. A `"char"` beyond
ASCII was sent as four bytes, and could not be received.

**Cause.** The family, the length and the flags were not read, and a `"char"` was treated as its text.

**Fix.** They are checked, with 22P03, and a `"char"` is one byte.

**Cost.** None.
