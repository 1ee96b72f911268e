# Compiled functions filled a node's heap for good

- **Kind:** security
- **State:** mended
- **Test:** `TestCompiledFunctionsAreNotKeptWithoutBound` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A role called one large function under sixty search paths, and left. From then on every larger statement at that node got
53000.

**Cause.** A function is compiled for each search path and version of the catalog. The caches were bounded by count, not by size.

**Fix.** No cache keeps a compiled function alive. Only plans do, and a plan is kept only if a budget of 256 MiB, shared among owners, has
paid for all that it can call. The trees of stored expressions are bounded too.

**Cost.** The statements of a function that is bound late are compiled again after each collection. So is any function beyond the budget.
