# If only one node had a good disk, all others failed `/readyz`

- **Kind:** promise
- **State:** mended
- **Test:** `TestFewGoodDisksDoNotGetAllClients` in `internal/server/node`
- **Found by:** a review of [an earlier fix](readyz-passes-on-a-slow-disk.md), on real processes. No release had it

**How it showed.** Two of three disks were slow. Both nodes failed `/readyz`, so a load balancer would send the third every client.

**Cause.** A node with a slow disk sent its clients away if any one node served on a good disk, however many did the same.

**Fix.** It does so only while at least half of all nodes serve on good disks.

**Cost.** Where most disks are slow, their nodes keep their clients.
