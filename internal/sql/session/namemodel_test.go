package session

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn/txntest"
)

// This file checks the rule of names against a model, over all short histories: one caller gives a name or asks after it, the roles
// change up to twice, another caller gives it or asks, and both ask again. Each pair has a text of its own, so they share a database.

// world is the model of the roles. It knows nothing of how names are stored.
type world struct {
	format wire.Format
	// space has each role's own setting, and groups has an entry for each role that exists.
	space  map[string]string
	groups map[string][]string
}

func (w world) memberships(role string) []string {
	all := []string{role}
	for _, group := range w.groups[role] {
		all = append(all, w.memberships(group)...)
	}
	return all
}

func (w world) spacesOfRole(role string) (spaces []string) {
	for _, name := range w.memberships(role) {
		if space := w.space[name]; space != "" && w.format >= wire.Format11 && !slices.Contains(spaces, space) {
			spaces = append(spaces, space)
		}
	}
	slices.Sort(spaces)
	return spaces
}

// party is a login and the role that it takes, if any.
type party struct{ login, role string }

var parties = []party{{login: "blue"}, {login: "green"}, {login: "office"}, {login: "rival"}, {login: "pool"}, {"pool", "shop"}, {"pool", "cafe"}}

func (w world) spaces(c party) []string {
	if spaces := w.spacesOfRole(c.role); len(spaces) > 0 {
		return spaces
	}
	return w.spacesOfRole(c.login)
}

func (w world) has(c party) bool {
	_, exists := w.groups[c.login]
	return exists && (c.role == "" || slices.Contains(w.memberships(c.login), c.role))
}

// roleChange is a statement, and what it does to the model. That reports false if the statement would fail, or change nothing.
type roleChange struct {
	sql   string
	apply func(*world) bool
}

func setSpace(role, space string) roleChange {
	sql := fmt.Sprintf("ALTER ROLE %s SET tidewater.name_space = %s", role, space)
	if space == "" {
		sql = fmt.Sprintf("ALTER ROLE %s RESET tidewater.name_space", role)
	}
	return roleChange{sql, func(w *world) bool {
		was := w.space[role]
		w.space[role] = space
		return was != space && w.has(party{login: role})
	}}
}

func grantRole(group, role string) roleChange {
	return roleChange{fmt.Sprintf("GRANT %s TO %s", group, role), func(w *world) bool {
		ok := w.has(party{login: role}) && !slices.Contains(w.groups[role], group)
		w.groups[role] = append(slices.Clone(w.groups[role]), group)
		return ok
	}}
}

func revokeRole(group, role string) roleChange {
	return roleChange{fmt.Sprintf("REVOKE %s FROM %s", group, role), func(w *world) bool {
		ok := slices.Contains(w.groups[role], group)
		w.groups[role] = slices.DeleteFunc(slices.Clone(w.groups[role]), func(g string) bool { return g == group })
		return ok
	}}
}

func moveBlueToCafe() roleChange {
	out, in := revokeRole("shop", "blue"), grantRole("cafe", "blue")
	return roleChange{out.sql + ";" + in.sql, func(w *world) bool { return out.apply(w) && in.apply(w) }}
}

var roleChanges = []roleChange{
	setSpace("shop", "a"), setSpace("shop", "renamed"), setSpace("shop", "b"), setSpace("shop", ""), setSpace("blue", "a"), setSpace("office", "b"),
	grantRole("cafe", "blue"), grantRole("shop", "rival"), revokeRole("shop", "blue"), revokeRole("shop", "pool"), moveBlueToCafe(),
	{"DROP USER blue", func(w *world) bool {
		ok := w.has(party{login: "blue"})
		delete(w.groups, "blue")
		delete(w.space, "blue")
		return ok
	}},
}

var finalizing = roleChange{"", func(w *world) bool {
	was := w.format
	w.format = wire.Format12
	return was != w.format
}}

// The shop's members inherit their right to write from it.
const modelRoles = `CREATE ROLE shop; CREATE ROLE cafe; CREATE USER blue IN ROLE shop; CREATE USER green IN ROLE shop; CREATE USER office;
	CREATE USER rival IN ROLE cafe; CREATE USER pool IN ROLE shop, cafe; CREATE TABLE fares (); GRANT INSERT ON fares TO PUBLIC, shop`

func modelGroups() map[string][]string {
	return map[string][]string{"shop": nil, "cafe": nil, "blue": {"shop"}, "green": {"shop"}, "office": nil, "rival": {"cafe"}, "pool": {"shop", "cafe"}}
}

// worldsAfter returns the world before some changes and after each, or nil if one of them does not apply.
func worldsAfter(format wire.Format, changes []roleChange) []world {
	all := []world{{format, map[string]string{}, modelGroups()}}
	for _, change := range changes {
		last := all[len(all)-1]
		next := world{last.format, maps.Clone(last.space), maps.Clone(last.groups)}
		if !change.apply(&next) {
			return nil
		}
		all = append(all, next)
	}
	return all
}

func TestNamesKeepTheirRuleInAllShortHistories(t *testing.T) {
	beginnings := map[string][]roleChange{"none": nil, "spaces": {setSpace("shop", "a"), setSpace("cafe", "b"), setSpace("office", "a")}}
	for _, beginning := range slices.Sorted(maps.Keys(beginnings)) {
		try := func(format wire.Format, changes ...roleChange) {
			before := beginnings[beginning]
			if format == wire.Format11 && before != nil { // Its fates do not tell whether the pool still took the cafe for a part of the shop.
				before = slices.Concat([]roleChange{revokeRole("cafe", "pool")}, before, []roleChange{grantRole("cafe", "pool")})
			}
			worlds := worldsAfter(format, slices.Concat(before, changes))
			if worlds == nil {
				return
			}
			name := fmt.Sprint(beginning, " in ", format)
			for _, change := range changes {
				name += ";" + strings.ReplaceAll(change.sql, "tidewater.name_", "")
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				playHistories(t, before, changes, worlds[len(before):])
			})
		}
		try(wire.Format12)
		for _, old := range []wire.Format{wire.Format10, wire.Format11} {
			try(old, finalizing)
			for _, change := range roleChanges {
				try(old, finalizing, change)
				try(old, change, finalizing)
			}
		}
		for _, first := range roleChanges {
			try(wire.Format11, first)
			try(wire.Format12, first)
			for _, second := range roleChanges {
				if !testing.Short() {
					try(wire.Format12, first, second)
				}
			}
		}
	}
}

// deed is what a caller does with a name, and what it is told.
type deed struct {
	party
	asks bool
	told string
}

const committed, refused, toldTrue, toldFalse, toldNothing = "", "23505", "t", "f", "42501"

func playHistories(t *testing.T, before, changes []roleChange, worlds []world) {
	var format atomic.Uint32
	format.Store(uint32(worlds[0].format))
	e, db := NewEngine(), txntest.New(txntest.Options{})
	e.FollowFormat(func() wire.Format { return wire.Format(format.Load()) })
	connect := func(c party) *client {
		s, out := logInTo(t, e, db, c.login)
		connected := &client{s, out, t, db}
		if c.role != "" {
			connected.must("SET ROLE " + c.role)
		}
		return connected
	}
	admin, clients := connect(party{login: "tidewater"}), map[party]*client{}
	admin.must(modelRoles)
	for _, change := range before {
		admin.must(change.sql)
	}
	var deeds []deed
	for _, c := range parties {
		clients[c], deeds = connect(c), append(deeds, deed{party: c}, deed{party: c, asks: true})
	}
	do := func(d deed, text string) deed {
		if d.asks {
			d.told = clients[d.party].ask("SELECT committed FROM tidewater.outcome('" + text + "')")
		} else {
			_ = clients[d.party].setNextName(text, false)
			d.told = clients[d.party].ask("INSERT INTO fares DEFAULT VALUES")
		}
		return d
	}
	last := worlds[len(worlds)-1]
	var histories []nameHistory
	for _, first := range deeds {
		for _, second := range deeds {
			if last.has(second.party) {
				histories = append(histories, nameHistory{worlds: worlds, first: do(first, fmt.Sprint(len(histories))), second: second})
			}
		}
	}
	for i, change := range changes {
		if format.Store(uint32(worlds[i+1].format)); change.sql != "" {
			admin.must(change.sql)
		} else if err := e.Migrate(t.Context(), db, wire.Format12, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
	}
	for i, h := range histories {
		text := fmt.Sprint(i)
		h.second = do(h.second, text)
		if h.secondAgain = do(deed{party: h.second.party, asks: true}, text).told; last.has(h.first.party) {
			h.firstAgain = do(deed{party: h.first.party, asks: true}, text).told
		}
		if broken := h.brokenRule(); broken != "" {
			t.Errorf("%s: %+v and then %+v, who are then told %q and %q", broken, h.first, h.second, h.firstAgain, h.secondAgain)
		}
	}
}

// nameHistory has a deed in the first world, and another in the last.
type nameHistory struct {
	worlds        []world
	first, second deed
	// firstAgain is "" if that caller has gone.
	firstAgain, secondAgain string
}

func (h *nameHistory) everIn(c party) (spaces []string) {
	for i, w := range h.worlds {
		spaces = append(spaces, w.spaces(c)...)
		// A new member stands where its group's older members do.
		for _, group := range w.memberships(cmp.Or(c.role, c.login)) {
			for _, earlier := range h.worlds[:i] {
				spaces = append(spaces, earlier.spacesOfRole(group)...)
			}
		}
	}
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

// mayBeOneRequest reports whether the second caller may mean the request of the first.
func (h *nameHistory) mayBeOneRequest() bool {
	x, y, then, now := h.first.party, h.second.party, h.worlds[0], h.worlds[len(h.worlds)-1]
	hadNone := len(then.spaces(x))+len(then.spaces(y)) == 0
	inShop := func(w world, c party) bool {
		return c.role != "cafe" && slices.Contains(w.memberships(c.login), "shop")
	}
	return x == y || slices.ContainsFunc(h.everIn(x), func(space string) bool { return slices.Contains(h.everIn(y), space) }) ||
		hadNone && inShop(then, x) && inShop(now, y) && len(h.everIn(x)) == 0
}

// mayAskAfter reports whether a deed is a question under a role, which may mean another caller's request in a space of its login.
// The login's own requests under other roles do not count. But format 11 cannot record a false that leaves those out.
func (h *nameHistory) mayAskAfter(asker deed, in world, giver party) bool {
	isApart := asker.login == giver.login && (asker != h.first || in.format >= wire.Format12)
	return asker.asks && asker.role != "" && !isApart && slices.ContainsFunc(h.everIn(giver), func(space string) bool {
		return slices.Contains(h.everIn(party{login: asker.login}), space)
	})
}

// stayed returns the one space that a caller was in all along, or "".
func (h *nameHistory) stayed(c party) string {
	ever := h.everIn(c)
	if len(ever) != 1 || len(h.worlds[0].spaces(c)) != 1 || len(h.worlds[len(h.worlds)-1].spaces(c)) != 1 {
		return ""
	}
	return ever[0]
}

func (h *nameHistory) brokenRule() string {
	first, second, then, now := h.first, h.second, h.worlds[0], h.worlds[len(h.worlds)-1]
	gave, spacesThen, spacesNow := !first.asks, then.spaces(first.party), now.spaces(second.party)
	settled, untouched := gave || first.told == toldFalse, !second.asks && second.told == committed || second.asks && second.told == toldFalse
	sameSpace := len(spacesThen) == 1 && slices.Equal(spacesThen, spacesNow)
	x, y := h.stayed(first.party), h.stayed(second.party)
	firstMeans, secondMeans := h.mayAskAfter(first, then, second.party), h.mayAskAfter(second, now, first.party)
	// A name that was given in no space goes with its roles into one.
	mayBeTrue := gave && (slices.Equal(spacesThen, spacesNow) && len(spacesNow) > 0 || h.mayBeOneRequest() && len(spacesThen) == 0 ||
		first.login == second.login && len(spacesNow) == 0)
	switch {
	case gave && first.told != committed, first.asks && first.told != toldFalse && (len(spacesThen) > 0 || first.told != toldNothing):
		return "a new name is not free"
	case first.asks && first.told == toldFalse && len(spacesThen) == 0 && then.format >= wire.Format11:
		return "a role in no space has forbidden a name"
	case second.asks && !slices.Contains([]string{toldTrue, toldFalse, toldNothing}, second.told), !second.asks && second.told != committed && second.told != refused:
		return "an answer is of no known kind"
	case settled && (h.mayBeOneRequest() || firstMeans && first.login != second.login && then.format >= wire.Format11) && !second.asks && second.told == committed:
		return "a copy has committed"
	case gave && second.asks && second.told == toldFalse && (h.mayBeOneRequest() || secondMeans || len(h.everIn(first.party)) == 0 && !h.hasEnteredByAGroup()):
		return "false is said of a commit"
	case first.asks && settled && len(spacesThen) > 0 && len(spacesNow) == 0 && !second.asks && second.told == committed:
		return "false has not bound a role in no space"
	case gave && sameSpace && second.asks && second.told != toldTrue:
		return "a space is not told of its commit"
	case (second.asks && second.told == toldTrue || second.told == refused && h.secondAgain == toldTrue) && !mayBeTrue && !h.hasEnteredByAGroup():
		return "another's commit has answered for a name"
	case x != "" && y != "" && x != y && !untouched && !(firstMeans && !second.asks) && !(secondMeans && gave), !settled && len(spacesNow) > 0 && !untouched:
		return "a stranger has got in the way"
	case first.told == toldFalse && h.firstAgain == toldTrue && then.format >= wire.Format11, second.told == toldFalse && h.secondAgain != toldFalse:
		return "false was not final"
	case gave && h.firstAgain == toldFalse, !second.asks && second.told == committed && h.secondAgain != toldTrue:
		return "a caller is not told of its own commit"
	}
	return ""
}

// hasEnteredByAGroup reports whether the first caller gave its name in no space, and a role that it was in then has since got one.
func (h *nameHistory) hasEnteredByAGroup() bool {
	then := h.worlds[0]
	return !h.first.asks && len(then.spaces(h.first.party)) == 0 && slices.ContainsFunc(then.memberships(h.first.login), func(role string) bool {
		return len(h.everIn(party{login: role})) > 0
	})
}
