package cluster

import "slices"

// Quorum is a log's voters, site by site. The adjudicator's site, its home, comes first.
//
// An entry is durable once a majority of the voters at home have synced it, and a majority in one
// other site. A site has one voter or three. So with three, the loss of any one node delays nothing,
// and those at home can end the log without a message to another site.
type Quorum [][]Process

// Quorum sorts voters by site, and keeps their order otherwise.
func (e *Epoch) Quorum(voters []Process) Quorum {
	var q Quorum
	for _, voter := range voters {
		site := e.SiteOf(voter.Node)
		i := slices.IndexFunc(q, func(mates []Process) bool { return e.SiteOf(mates[0].Node) == site })
		if i < 0 {
			i, q = len(q), append(q, nil)
		}
		q[i] = append(q[i], voter)
	}
	return q
}

// Home returns the voters at the adjudicator's site.
func (q Quorum) Home() []Process { return q[0] }

// Away returns the voters of each other site.
func (q Quorum) Away() [][]Process { return q[1:] }

// Majority reports whether most of the processes count.
func Majority(processes []Process, counts func(Process) bool) bool {
	n := 0
	for _, p := range processes {
		if counts(p) {
			n++
		}
	}
	return 2*n > len(processes)
}

// Commits reports whether the voters that count are enough to make an entry durable.
func (q Quorum) Commits(counts func(Process) bool) bool {
	return Majority(q.Home(), counts) && q.hasSecondSite(counts)
}

func (q Quorum) hasSecondSite(counts func(Process) bool) bool {
	return slices.ContainsFunc(q.Away(), func(site []Process) bool { return Majority(site, counts) })
}

// Blocks reports whether every set of voters that can have made an entry of a log durable has one that counts.
//
// A voter remembers across revisions how far home has voted, and how far another site. So an entry can have its
// majority at home under one list of voters, and its second site under another. It is not enough to block each list by itself.
func (e *Epoch) Blocks(log *Log, counts func(Process) bool) bool {
	others := func(p Process) bool { return !counts(p) }
	var home, away bool
	for _, voters := range log.VoterSets() {
		q := e.Quorum(voters)
		home, away = home || Majority(q.Home(), others), away || q.hasSecondSite(others)
	}
	return !home || !away
}

// Lane is a pair of voters of which one sends the other each entry unasked.
type Lane struct {
	From, To Process
	// Spare says that another lane leads to the same site. This one only hedges against its loss.
	Spare bool
}

// Lanes returns the ways by which entries spread. The adjudicator's node sends them to the other voters
// at home, and each of those to one voter in each other site. So they cross a wide-area link twice, by
// different machines, and none is held up if the adjudicator's machine stops. Voters of one site fetch
// from each other what no lane has brought them.
func (q Quorum) Lanes() []Lane {
	var lanes []Lane
	leader, senders := q.Home()[0], q.Home()[1:]
	for _, mate := range senders {
		lanes = append(lanes, Lane{From: leader, To: mate})
	}
	if len(senders) == 0 {
		senders = q.Home()
	}
	for _, site := range q.Away() {
		lanes = append(lanes, Lane{From: senders[0], To: site[0]})
		if len(senders) > 1 || len(site) > 1 {
			lanes = append(lanes, Lane{From: senders[1%len(senders)], To: site[1%len(site)], Spare: true})
		}
	}
	return lanes
}

// Succeeds reports whether a process is the lone adjudicator of an epoch whose predecessor had one too.
func (e *Epoch) Succeeds(p Process) bool {
	lone := len(e.Logs) == 1 && e.Logs[0].Adjudicator() == p
	return lone && len(e.Past) > 0 && len(e.Past[len(e.Past)-1].Holders) == 1
}

// Heirs returns the processes that are likeliest to succeed a lone adjudicator: the standby if there is one,
// and for the loss of its whole site the first member of the council elsewhere.
func (e *Epoch) Heirs() (standby, elsewhere Process) {
	if len(e.Logs) != 1 {
		return Process{}, Process{}
	}
	home := e.SiteOf(e.Logs[0].Adjudicator().Node)
	if i := slices.IndexFunc(e.Council, func(p Process) bool { return e.SiteOf(p.Node) != home }); i >= 0 {
		elsewhere = e.Council[i]
	}
	return e.Standby, elsewhere
}

// Keepers returns the processes that follow the log into tables of rows: the heirs, and the other voters beside a lone adjudicator.
// One of those is the next standby, so a second loss finds a warm successor too.
func (e *Epoch) Keepers() (keepers []Process) {
	if len(e.Logs) != 1 {
		return nil
	}
	log := &e.Logs[0]
	standby, elsewhere := e.Heirs()
	home := e.SiteOf(log.Adjudicator().Node)
	for i, p := range append([]Process{standby, elsewhere}, log.Voters[1:]...) {
		if p.Node != "" && (i < 2 || e.SiteOf(p.Node) == home) && !slices.Contains(keepers, p) {
			keepers = append(keepers, p)
		}
	}
	return keepers
}

// Names reports whether the epoch counts on some process of which is is true, as a voter or in the council.
func (e *Epoch) Names(is func(Process) bool) bool {
	return slices.ContainsFunc(e.Council, is) || slices.ContainsFunc(e.Logs, func(l Log) bool {
		return slices.ContainsFunc(slices.Concat(l.VoterSets()...), is)
	})
}

// LeansOn reports whether the loss of a process would be felt, or would leave no slack. That is so of every
// role but the last of three in a site, which is where control puts one that is about to go.
func (e *Epoch) LeansOn(p Process) bool {
	lists := [][]Process{e.Council}
	for i := range e.Logs {
		lists = append(lists, e.Logs[i].Voters)
	}
	return slices.ContainsFunc(lists, func(list []Process) bool {
		return slices.ContainsFunc(e.Quorum(list), func(site []Process) bool { return slices.Contains(site[:min(len(site), 2)], p) })
	})
}
