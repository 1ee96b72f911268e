# An archive whose address has a doubled slash begins anew at each restart

- **Kind:** lost data
- **State:** mended
- **Test:** `TestFolderListsWhatItCanOpenHoweverItIsSpelled` in `internal/server/backup/place`
- **Found by:** fresh testing of the operator's tools

**How it showed.** With `s3://vault/x//commits` on SeaweedFS, the archiver stored its files. After a restart it found none, began a new archive, and left a gap with no error.

**Cause.** That server cleans an object's key like a path, but not the prefix of a listing.

**Fix.** If such a prefix lists nothing, its clean form is listed. Those names count if the first can be reached under the address as it was given.
To clean every address would be simpler, but would hide the archives on servers that keep such keys as they are.

**Cost.** Up to two more requests for a listing of such an address.
