# `tidewater dev` could fail to start with "address already in use"

- **Kind:** promise
- **State:** mended
- **Test:** `TestNobodyElseIsGivenTheNodesPorts` in `internal/server/dev`
- **Found by:** `TestDevKeepsItsData`, which failed once on a busy machine

**How it showed.** A node could not listen on a port that had just been found free.

**Cause.** Ports were found by listening on port 0 and closing. The kernel could then give one to any other socket, before the node listened or while it started over. Nor were they tried for UDP.

**Fix.** `dev` reserves its ports as a lab does: outside the kernel's range, free for both TCP and UDP, and in the list that labs share.
