package nameowner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// This file has the rule of 0.3.0, and checks on random roles that whatever met by that still meets.

// released is a name's owners in 0.3.0. roles begins with the login and, if there are spaces, the role that acts.
type released struct {
	roles  []uint32
	spaces []string
}

func releasedIn(r roles, spaces []string, login, acting uint32, own []string) released {
	all := []uint32{login, acting}
	for _, role := range r.c.InNameSpaces(spaces) {
		all = append(all, role.OID)
	}
	return released{append(all, r.oidsIf(own, func(role *catalog.Role) bool { return role.Login })...), spaces}
}

func releasedRequest(r roles, g Giver) released {
	if spaces := r.spacesOf(g); len(spaces) > 0 {
		return releasedIn(r, spaces, g.Login, g.Acting, r.memberships(g.Acting))
	}
	return released{roles: r.writers(g)}
}

func releasedQuestion(r roles, g Giver) released {
	own := slices.Concat(r.memberships(g.Login), r.memberships(g.Acting))
	return releasedIn(r, r.c.NameSpaces(own), g.Login, g.Login, own)
}

func (a released) meets(b released) bool {
	if len(a.spaces) == 0 || len(b.spaces) == 0 {
		return overlap(a.roles, b.roles)
	}
	return a.roles[0] == b.roles[0] || slices.Contains(b.roles, a.roles[1]) || slices.Contains(a.roles, b.roles[1]) || overlap(a.spaces, b.spaces)
}

const randomRoles, faresID = 5, keys.FirstUserTable

// changeAtRandom keeps each role in earlier ones only, so that there is no cycle.
func changeAtRandom(c *catalog.Catalog, random *rand.Rand) {
	i := random.IntN(randomRoles)
	role, table := c.Roles[i], c.Tables[random.IntN(len(c.Tables))]
	switch random.IntN(8) {
	case 0, 1, 2:
		if group := c.Roles[random.IntN(randomRoles)]; slices.Contains(role.MemberOf, group.Name) {
			role.MemberOf = slices.DeleteFunc(role.MemberOf, func(name string) bool { return name == group.Name })
		} else if group.OID < role.OID {
			role.MemberOf = append(role.MemberOf, group.Name)
		}
	case 3, 4:
		c.Settings = slices.DeleteFunc(c.Settings, func(s catalog.Setting) bool { return s.Role == role.Name })
		if space := []string{"", "a", "b", "c"}[random.IntN(4)]; space != "" {
			c.Settings = append(c.Settings, catalog.Setting{Role: role.Name, Name: catalog.NameSpaceSetting, Value: space})
		}
	case 5, 6:
		table.Grants[role.Name] ^= catalog.Grant(catalog.Insert)
	case 7:
		table.Owner = role.Name
	}
}

func randomCatalog(random *rand.Rand) *catalog.Catalog {
	c := &catalog.Catalog{Format: wire.Format12}
	for i := range uint32(randomRoles) {
		c.Roles = append(c.Roles, &catalog.Role{OID: 16384 + i, Name: fmt.Sprint("r", i), Login: random.IntN(3) > 0, Superuser: random.IntN(12) == 0})
	}
	for i := range 2 {
		c.Tables = append(c.Tables, &catalog.Table{ID: faresID + keys.Table(i), OID: uint32(20000 + i), Owner: catalog.Founder, Grants: catalog.Grants{}})
	}
	for range random.IntN(24) {
		changeAtRandom(c, random)
	}
	return c
}

func giversOf(c *catalog.Catalog) (all []Giver) {
	for _, login := range c.Roles {
		for _, role := range c.Roles {
			if login.Login && c.Owns(login, role.Name) {
				all = append(all, Giver{login.OID, role.OID})
			}
		}
	}
	return all
}

// meeting is a deed of one caller by a catalog and a format, and then another's by a later catalog.
type meeting struct {
	then, now     roles
	first, second Giver
}

// isPool reports whether one login has taken two roles with different spaces, whose names 0.3.0 wrongly joined.
func (m meeting) isPool() bool {
	return m.first.Login == m.second.Login && m.first.Acting != m.second.Acting && !m.now.isSuperuser(m.first.Login) &&
		len(m.then.present(m.first.Acting)) > 0 && len(m.now.present(m.second.Acting)) > 0
}

func (m meeting) isRefused(fate txn.Fate) bool {
	return NewJudge(m.now.c, m.now.format, m.second).CheckWriter("a", txn.Fates{fate}, slices.Values([]keys.Table{faresID})) != nil
}

// asks reports whether a caller is told false. A superuser asks for all roles, and so does not come here.
func asks(r roles, g Giver, fates ...txn.Fate) (answer txn.Answer, isFalse bool) {
	answer, err := NewAsker(r.c, r.format, ForOutcome, g, g.Acting).Ask("a", fates)
	return answer, err == nil && answer.Committed == 0 && !r.isSuperuser(g.Acting)
}

func (m meeting) brokenRule() string {
	fares := m.then.c.Tables[0]
	couldSend := m.then.c.Allows(m.then.c.RoleByOID(m.first.Acting), catalog.Insert, fares.Owner, fares.Grants)
	commit, request := txn.Fate{Owners: Owners(m.then.c, m.then.format, m.first), Committed: 1}, releasedRequest(m.then, m.first)
	if couldSend && request.meets(releasedRequest(m.now, m.second)) && !m.isRefused(commit) {
		return "a copy commits"
	}
	if _, isFalse := asks(m.now, m.second, commit); isFalse && request.meets(releasedQuestion(m.now, m.second)) {
		return "false is said of a commit"
	}
	answer, isFalse := asks(m.then, m.first)
	// A list cannot say that it is for the spaces that its login has yet to enter. Nor could the asker have meant those.
	hasEntered := m.then.format < wire.Format12 && !includes(m.then.present(m.first.Login), m.now.present(m.first.Login))
	if isFalse && !hasEntered && releasedQuestion(m.then, m.first).meets(releasedRequest(m.now, m.second)) && !m.isRefused(txn.Fate{Owners: answer.Owners}) {
		return "a request commits after false"
	}
	return ""
}

func TestWhatMetInTheLastReleaseStillMeets(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		then := randomCatalog(random)
		now := then
		for range random.IntN(3) {
			before := now
			now = catalog.Clone(now)
			changeAtRandom(now, random)
			now.NoteFormerNameSpaces(before)
			now.NoteNarrowing(before)
		}
		format := []wire.Format{wire.Format11, wire.Format12}[seed%2]
		for _, first := range giversOf(then) {
			for _, second := range giversOf(now) {
				m := meeting{roles{then, format}, roles{now, wire.Format12}, first, second}
				if broken := m.brokenRule(); broken != "" && !m.isPool() {
					t.Fatalf("seed %d: %s: %v in format %d by\n%s\nand then %v by\n%s", seed, broken, first, format, catalog.Encode(then), second, catalog.Encode(now))
				}
			}
		}
	}
}

// isSeenByTheLastRelease is how an adjudicator of 0.3.0 judges a request by a fate.
func isSeenByTheLastRelease(r roles, g Giver, fate txn.Fate) bool {
	ours, _ := r.decode(Owners(r.c, r.format, g))
	theirs, _ := r.decode(fate.Owners)
	return released{ours.others, ours.spaces}.meets(released{theirs.others, theirs.spaces})
}

// fatesBy returns those that a caller's request can leave, and its question.
func fatesBy(r roles, g Giver) txn.Fates {
	fates := txn.Fates{{Owners: Owners(r.c, r.format, g), Committed: 1}, {Owners: NewAsker(r.c, r.format, ForDecline, g, g.Acting).owners}}
	if answer, isFalse := asks(r, g); isFalse {
		fates = append(fates, txn.Fate{Owners: answer.Owners})
	}
	return fates
}

func TestLastReleaseIsLeftOnlyTheNamesThatItJudgesAlike(t *testing.T) {
	left, kept := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := randomCatalog(random)
		for range random.IntN(4) {
			before := c
			c = catalog.Clone(c)
			changeAtRandom(c, random)
			c.NoteFormerNameSpaces(before)
		}
		r, givers := roles{c, wire.Format11}, append(giversOf(c), Giver{})
		for _, second := range givers {
			if !NewJudge(c, r.format, second).ListsSuffice() {
				kept++
				continue
			}
			left++
			for _, first := range givers {
				if first.Acting != first.Login && r.isSuperuser(first.Login) {
					continue // It may take any role, so no request could be left to an adjudicator.
				}
				for _, fate := range fatesBy(r, first) {
					if (meeting{r, r, first, second}).isRefused(fate) && !isSeenByTheLastRelease(r, second, fate) {
						t.Fatalf("seed %d: %v commits despite the fate %x of %v, by\n%s", seed, second, fate, first, catalog.Encode(c))
					}
				}
			}
		}
	}
	if left < kept {
		t.Errorf("%d givers are left to an adjudicator, and %d are not", left, kept)
	}
}
