package cluster

import "tidewater/internal/base/wire"

// A site has FullSite voters if it can, and as many seats in the council. Otherwise it has
// one, since two would be twice as likely to fail as that.
const FullSite = 3

// Proxy returns the member of the council that casts all three votes of its site, if there is one. That is the lone member beside two full
// sites. With one vote, either of those sites and any one more node would be a majority, and after a restart no node could be done without [R8].
func (e *Epoch) Proxy() (Process, bool) {
	if len(e.Council) == 2*FullSite+1 && e.ActiveFormat() >= wire.Format10 {
		for _, site := range e.Quorum(e.Council) {
			if len(site) == 1 {
				return site[0], true
			}
		}
	}
	return Process{}, false
}

// Decides reports whether the members of the council that count have most of its votes.
func (e *Epoch) Decides(counts func(Process) bool) bool {
	votes := e.Council
	if proxy, ok := e.Proxy(); ok {
		votes = append(votes[:len(votes):len(votes)], proxy, proxy)
	}
	return Majority(votes, counts)
}
