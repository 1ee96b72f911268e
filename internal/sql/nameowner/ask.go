package nameowner

import (
	"fmt"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Purpose is why a question is asked.
type Purpose uint8

const (
	// ForOutcome is that of tidewater.outcome.
	ForOutcome Purpose = iota
	// ForDecline is that of a transaction which has failed under the name. It may forbid that in no space too, since the name is its own.
	ForDecline
)

// Asker answers one caller's questions, by one catalog. The answer false is leave to send a request again, so it must bind whoever
// sent the first. A gate that asks after its own request looks like an office that asks after the gate's. So only a caller that a
// superuser has put in a space may forbid a name.
type Asker struct {
	purpose Purpose
	// judges has the caller's, and then that of the owner of a function through which it asks.
	judges []*Judge
	// spaces are those that its false binds, and owners how that is recorded.
	spaces []string
	owners txn.Owners
}

// NewAsker returns the asker for a caller that has the privileges of actor, which is another role within a SECURITY DEFINER function.
func NewAsker(c *catalog.Catalog, format wire.Format, purpose Purpose, caller Giver, actor uint32) *Asker {
	a := &Asker{purpose: purpose, judges: []*Judge{NewJudge(c, format, caller)}}
	if actor != caller.Acting {
		a.judges = append(a.judges, NewJudge(c, format, Giver{actor, actor}))
	}
	if slices.ContainsFunc(a.judges, func(j *Judge) bool { return len(j.spaces) > 0 }) {
		for _, j := range a.judges {
			a.spaces = ordered(slices.Concat(a.spaces, j.reached))
		}
	}
	switch j := a.judges[0]; {
	case len(a.spaces) == 0:
		a.owners = Owners(c, format, caller)
	case purpose == ForOutcome && caller.Acting != caller.Login:
		a.owners = j.recordForLogin(caller, a.spaces)
	default:
		a.owners = j.record(caller, a.spaces)
	}
	if len(a.spaces) > 0 && format < wire.Format12 {
		a.owners = withFounder(a.owners)
	}
	return a
}

// findings are the fates of a text as they bear on a question.
type findings struct {
	// committed is when the asker's own name did, or 0.
	committed clock.Timestamp
	// closest is the bearing of the other commit that is most likely to be meant.
	closest bearing
	// ended says that the asker's own name is forbidden, and bound that a false would add nothing to that.
	ended, bound bool
}

func (a *Asker) find(fates txn.Fates) (found findings, err error) {
	for _, f := range fates {
		for _, j := range a.judges {
			switch b, err := j.bearingOf(f, always); {
			case err != nil:
				return found, err
			case f.Committed == 0:
				found.ended, found.bound = found.ended || b == own, found.bound || a.isBoundBy(f)
			case b == own && (found.committed == 0 || a.coversSpaces(f)): // One from before the space gives way to the space's own.
				found.committed = f.Committed
			case !a.overlooks(j, f):
				found.closest = max(found.closest, b)
			}
		}
	}
	return found, nil
}

// overlooks reports whether a judge doubts a fate only for want of a space, which the other judge supplies.
func (a *Asker) overlooks(j *Judge, f txn.Fate) bool {
	if len(j.spaces) > 0 || len(a.spaces) == 0 || f.Owners == txn.Everybody {
		return false
	}
	o, err := j.decode(f.Owners)
	return err == nil && len(o.spaces) > 0 && !j.isTiedTo(&o)
}

// isBoundBy reports whether a fate stops every request that the asker's false would. A role that the caller has taken ties it to
// more than its spaces.
func (a *Asker) isBoundBy(f txn.Fate) bool {
	caller := a.judges[0]
	return a.hasOwners(f) || caller.Acting == caller.Login && a.coversSpaces(f)
}

func (a *Asker) hasOwners(f txn.Fate) bool { return f.Owners == txn.Everybody || f.Owners == a.owners }

// coversSpaces reports whether a fate is of all the asker's spaces.
func (a *Asker) coversSpaces(f txn.Fate) bool {
	if a.hasOwners(f) {
		return true
	}
	o, err := a.judges[0].decode(f.Owners)
	return err == nil && len(a.spaces) > 0 && includes(o.spaces, a.spaces)
}

// Ask fails if the answer cannot be known.
func (a *Asker) Ask(name string, fates txn.Fates) (txn.Answer, error) {
	if a.purpose == ForOutcome && a.judges[0].format < wire.Format11 {
		return a.askByRoles(name, fates)
	}
	found, err := a.find(fates)
	if err != nil || found.committed != 0 {
		return txn.Answer{Committed: found.committed}, err
	}
	if err := a.refusal(name, found); err != nil {
		return txn.Answer{}, err
	}
	return txn.Answer{Open: !found.bound, Owners: a.owners}, nil
}

// refusal says why the answer cannot be false, for a name whose own commit has not been found.
func (a *Asker) refusal(name string, found findings) error {
	switch {
	case a.purpose == ForDecline && found.closest == doubtful:
		return txn.ErrNameInDoubt(name)
	case a.purpose == ForDecline:
		return nil
	case len(a.spaces) == 0 && (!found.ended || found.closest != foreign):
		return errNoSpace(name)
	case found.closest != foreign:
		return errUnknown(name)
	}
	return nil
}

// askByRoles is Ask in format 10, where a question speaks for every role whose privileges the caller has.
func (a *Asker) askByRoles(name string, fates txn.Fates) (txn.Answer, error) {
	r, names := a.judges[0].roles, []string(nil)
	for _, j := range a.judges {
		names = slices.Concat(names, r.memberships(j.Login), r.memberships(j.Acting))
	}
	every := func(*catalog.Role) bool { return true }
	ours := append(r.oidsIf(names, every), a.judges[0].Login)
	slices.Sort(ours)
	ours = slices.Compact(ours)
	var bound []uint32
	var refusal error
	for _, f := range fates {
		o := owner{others: ours}
		if f.Owners != txn.Everybody {
			var err error
			if o, err = r.decode(f.Owners); err != nil {
				return txn.Answer{}, err
			}
		}
		switch {
		case f.Committed == 0:
			bound = append(bound, o.others...)
		case overlap(ours, o.others):
			return txn.Answer{Committed: f.Committed}, nil
		case overlap(r.colleagues(names), o.others):
			refusal = errColleague(name)
		}
	}
	return txn.Answer{Open: !includes(bound, ours), Owners: list(ours...)}, refusal
}

const insufficientPrivilege = "42501"

func errNoSpace(name string) error {
	return &pgerr.Error{
		Code:    insufficientPrivilege,
		Message: fmt.Sprintf("permission denied to settle the outcome of %q, since this role is in no name space", txn.NameText(name)),
		Detail:  "The request may yet commit, or may have committed as another role's.",
		Hint: "Have a superuser run ALTER ROLE … SET tidewater.name_space = '…', with one value for the roles that send a request " +
			"and for those that ask after it. Then ask again.",
	}
}

func errUnknown(name string) error {
	return &pgerr.Error{
		Code:    insufficientPrivilege,
		Message: fmt.Sprintf("permission denied to settle the outcome of %q, under which a transaction has committed that may or may not be of this name space", txn.NameText(name)),
		Detail:  "Its role was in no space, or in another that this login is in. Or either role is in several or has changed its space, or the two share a role.",
		Hint: "If this login is in several spaces, take a role that is in the request's alone. Otherwise have a superuser ask when the name committed, and look at " +
			"what it wrote. Do not send the request under another name before that.",
	}
}

func errColleague(name string) error {
	return &pgerr.Error{
		Code:    insufficientPrivilege,
		Message: fmt.Sprintf("permission denied for the outcome of %q, which another role has given as a name", txn.NameText(name)),
		Hint:    "Ask as the role that gave the name, or GRANT that role to this one.",
	}
}
