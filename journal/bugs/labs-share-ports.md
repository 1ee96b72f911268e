# Two labs that started together chose the same ports

- **Kind:** test
- **State:** mended
- **Test:** `TestPortsAreReservedWhileTheLabExists` in `internal/base/ports`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A node of one lab could not listen, once, while CI ran labs side by side.

**Cause.** A lab took any ports that were free at that moment. Nothing held them until its nodes started, or while a node was down.

**Fix.** One user's labs list their blocks of ports in a file, under a lock. A block is taken for as long as its lab's folder exists.

**Cost.** One small file in `/tmp`.
