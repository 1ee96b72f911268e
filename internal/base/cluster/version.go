package cluster

import (
	"tidewater/internal/base/build"
	"tidewater/internal/base/wire"
)

// Program is what a node runs.
type Program struct {
	Release string
	// Commit is abbreviated, since it travels in every ping.
	Commit string
	Speaks wire.Range
}

// ThisProgram is the one that is running.
var ThisProgram = Program{build.Release, abbreviate(build.Commit()), wire.Spoken}

func abbreviate(commit string) string {
	const short, whole = 8, 40
	if len(commit) < whole {
		return commit
	}
	return commit[:short] + commit[whole:]
}

// Fields implements wire.Value.
func (p *Program) Fields(c *wire.Codec) {
	wire.String(c, &p.Release)
	wire.String(c, &p.Commit)
	p.Speaks.Fields(c)
}

// CommonVersion returns the highest version that all members speak, and a member that speaks no higher one. It is 0
// while one is out of reach, since that may come back with any program. An abandoned member does not count.
func (v *View) CommonVersion() (common wire.Version, limit *Peer) {
	limit = v.Self()
	for _, member := range v.Epoch.Members {
		switch peer := v.Peer(member.ID); {
		case member.Abandoned:
		case !peer.Alive:
			return 0, peer
		case peer.Status.Program.Speaks.Newest < limit.Status.Program.Speaks.Newest:
			limit = peer
		}
	}
	return limit.Status.Program.Speaks.Newest, limit
}
