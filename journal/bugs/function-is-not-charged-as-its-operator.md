# `jsonb_exists_any` could not be cancelled

- **Kind:** security
- **State:** mended
- **Test:** `TestFunctionIsChargedAsItsOperator` in `internal/sql/builtin`
- **Found by:** a tester

**How it showed.** A query of 130 bytes kept a processor for minutes, past its timeout and its client. The operator `?|`, which is the same code, was refused at once.

**Cause.** Work is estimated by name, and the estimates knew the operators, and not the seven functions that share their code.

**Fix.** Such a function is estimated as its operator. We then timed every function, operator and cast on values fifteen times as large as the usual test's, which would show any that grows faster than its estimate. It found two that left out an argument, `array_fill` and `jsonb || text`, and both are mended. The rest were within 16 times.

**Cost.** Those functions get 54000 where their operators do.
