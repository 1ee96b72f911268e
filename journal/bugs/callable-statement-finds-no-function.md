# JDBC's `{? = call f(?)}` got 42883 for every function

- **Kind:** promise
- **State:** mended
- **Test:** `TestParameterOfTypeVoidIsNoArgument` in `internal/server/pgwire`
- **Found by:** a tester of clients

**How it showed.** A `CallableStatement` got "function f(void, integer) does not exist".

**Cause.** JDBC sends a parameter of the type `void` in place of each result, and counts on the server to leave it out of the call.

**Fix.** A call is resolved without such parameters.

**Cost.** None.
