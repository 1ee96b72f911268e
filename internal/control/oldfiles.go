package control

import (
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/base/cluster"
)

// Files of format 4 name no owner, and those before format 6 no process. No migration can supply what was never recorded: it would
// make a file from another disk pass for this one's. So they stay as they are until they are trimmed or rewritten, and
// this file has all that control concedes to them meanwhile.

// claimUnowned takes the files of format 4 to be whose the rest are, or says why it cannot. witness is the file that named the cluster.
func (id *diskIdentity) claimUnowned(files Files, witness string) error {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(files.Owners)), func(path string) bool { return files.Owners[path].Cluster != 0 })
	switch {
	case len(paths) == 0:
		return nil
	case id.cluster == 0:
		return fmt.Errorf("%s is from an earlier release, and without an intact %s nothing says which cluster wrote it", paths[0], witness)
	case id.epoch.Number > 0 && !id.upgraded:
		return fmt.Errorf("%s is from an earlier release, and %s was begun by a later one", paths[0], witness)
	case id.epoch.Number == 0:
		id.earliest = 0 // Only control's file could have said that this is no disk which was abandoned since.
	}
	id.upgraded = true
	return nil
}

// justUpgraded reports whether the disk was vouched for straight after an upgrade, before any file but the list of boots was written again.
func (f *Files) justUpgraded(vouch cluster.Vouch) bool {
	return f.StoreBoot == 0 && f.OtherLogBoots && !f.hasLogsOf(vouch.Generation)
}

// predateBoots reports whether processes may have run on the disk that no list names. A member that holds no log has only its store to show that.
func (f *Files) predateBoots() bool { return f.OtherLogBoots || f.Store != "" && f.StoreBoot == 0 }
