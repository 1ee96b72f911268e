# `format` and `array_to_string` were charged far less than they took

- **Kind:** promise
- **State:** mended
- **Test:** `TestFormatPaysForQuoting` and `TestTextThatIsRepeatedIsPaidForInAdvance` in `internal/sql/builtin`
- **Found by:** a review of the change before its release

**How it showed.** With 1,500 of `%1$I` or `%1$L` and an argument of 4,000 bytes, `format` took 144 or 213 ms and was charged 6.8 ms. An adjudicator allows a call 8 ms, with no watchdog.
`array_to_string` made 2 MB for a charge of 35 µs.

**Cause.** The estimate of `format` took quoting for copying. That of `array_to_string` left out the text that stands for NULL.

**Fix.** Both are charged before the call is made.

**Cost.** A statement that quotes much text uses up its allowance sooner.
