package status

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Program is what a node runs, and the cluster versions that it speaks.
type Program struct {
	Release       string       `json:"release,omitempty"`
	Commit        string       `json:"commit,omitempty"`
	OldestVersion wire.Version `json:"oldest_version,omitempty"`
	NewestVersion wire.Version `json:"newest_version,omitempty"`
}

func describeProgram(p cluster.Program) Program {
	return Program{p.Release, p.Commit, p.Speaks.Oldest, p.Speaks.Newest}
}

func (r *Report) describeVersions(view *cluster.View) {
	r.Version = view.Epoch.Version
	if common, _ := view.CommonVersion(); common > r.Version && view.Epoch.Number > 0 {
		r.Upgradable = common
	}
}

// writeVersions names the nodes of each program only if there are several.
func (r *Report) writeVersions(w io.Writer) {
	var programs []Program
	nodes := map[Program][]string{}
	for _, n := range r.Nodes {
		if n.Release == "" {
			continue
		}
		if !slices.Contains(programs, n.Program) {
			programs = append(programs, n.Program)
		}
		nodes[n.Program] = append(nodes[n.Program], string(n.Name))
	}
	fmt.Fprintf(w, "It has version %d.", r.Version)
	for _, p := range programs {
		if len(programs) == 1 {
			fmt.Fprintf(w, " Its nodes run Tidewater %s, commit %s.", p.Release, p.Commit)
		} else {
			speaks := wire.Range{Oldest: p.OldestVersion, Newest: p.NewestVersion}
			fmt.Fprintf(w, "\nTidewater %s, commit %s, which speaks %v, runs on %s.", p.Release, p.Commit, speaks, strings.Join(nodes[p], ", "))
		}
	}
	if r.Upgradable != 0 {
		fmt.Fprintf(w, "\nAll nodes speak version %d: `tidewater upgrade finalize` raises the cluster to it.", r.Upgradable)
	}
	fmt.Fprintln(w)
}

// Archive says how far the commit log has been archived.
type Archive struct {
	Through clock.Timestamp `json:"through_ts"`
	Time    time.Time       `json:"time"`
	Lag     Millis          `json:"lag_ms"`
}

func describeArchive(view *cluster.View) *Archive {
	self := view.Self().Status
	if self.Archived == 0 {
		return nil
	}
	return &Archive{self.Archived, time.Unix(0, int64(self.Archived)).UTC(), millis(max(self.Store.Frontier.Sub(self.Archived), 0))}
}
