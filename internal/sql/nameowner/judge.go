package nameowner

import (
	"iter"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// bearing is what another transaction's fate is to a giver.
type bearing uint8

const (
	// foreign is the fate of another name with the same text.
	foreign bearing = iota
	// askable is foreign to the giver's request, but its question may mean it. It is in no space, or in another of the giver's login.
	askable
	// doubtful may be that of a copy of the giver's request, or may not.
	doubtful
	// own is that of the giver's name.
	own
)

// Judge weighs fates for one giver, by one catalog.
type Judge struct {
	roles
	Giver
	// spaces are those that it is in, and reached those that it has ever been in.
	spaces, reached []string
	// ownLogins are as roles.logins has them.
	ownLogins []uint32
}

// NewJudge returns the judge of a giver.
func NewJudge(c *catalog.Catalog, format wire.Format, g Giver) *Judge {
	r := roles{c, format}
	return &Judge{roles: r, Giver: g, spaces: r.spacesOf(g), reached: r.reach(g), ownLogins: r.logins(g)}
}

// couldSend reports whether an owner's roles could have sent the giver's request themselves.
type couldSend func(*owner) bool

func always(*owner) bool { return true }

// Check fails if the giver's name is taken, whatever its transaction will write.
func (j *Judge) Check(name string, fates txn.Fates) error {
	return j.check(name, fates, func(*owner) bool { return false })
}

// CheckWriter fails if it is taken for a transaction that has written some tables.
func (j *Judge) CheckWriter(name string, fates txn.Fates, wrote iter.Seq[keys.Table]) error {
	return j.check(name, fates, func(o *owner) bool {
		// Their present rights tell nothing if they have lost some. Before format 12 nothing says whether they have.
		return o.listed || j.c.Format < wire.Format12 || j.c.MayHaveLostRights(o.roles(), o.narrowing) || !j.c.AreBeyond(wrote, j.living(o))
	})
}

func (j *Judge) check(name string, fates txn.Fates, could couldSend) (refusal error) {
	forbidden := false
	for _, f := range fates {
		switch b, err := j.bearingOf(f, could); {
		case err != nil:
			return err
		case b == own && f.Committed != 0:
			return txn.ErrNameCommitted(name)
		case b == own:
			forbidden = true
		case b == doubtful:
			refusal = txn.ErrNameInDoubt(name)
		}
	}
	if forbidden && refusal == nil {
		return txn.ErrNameForbidden(name)
	}
	return refusal
}

func (j *Judge) bearingOf(f txn.Fate, could couldSend) (bearing, error) {
	if f.Owners == txn.Everybody {
		return own, nil
	}
	switch o, err := j.decode(f.Owners); {
	case err != nil:
		return doubtful, err
	case len(o.spaces) > 0 && len(j.spaces) > 0:
		return j.betweenSpaces(&o, f), nil
	case len(o.spaces) > 0:
		return j.fromNoSpace(&o, f), nil
	case len(j.spaces) > 0:
		return j.towardsNoSpace(&o, could), nil
	default:
		return j.withoutSpaces(&o, could), nil
	}
}

func (j *Judge) betweenSpaces(o *owner, f txn.Fate) bearing {
	switch {
	case slices.Equal(o.spaces, j.spaces), f.Committed == 0 && includes(o.spaces, j.spaces):
		return own
	case j.isTiedTo(o):
		return doubtful
	case o.Login == j.Login: // It has said by its roles which space it means each time.
		return foreign
	case f.Committed == 0 && slices.Contains(o.others, o.Login) && j.isBoundForLogin(o):
		return doubtful
	case j.loginMayMean(o):
		return askable
	}
	return foreign
}

// isBoundForLogin reports whether an owner's false, which was for all of its login, may have meant the giver's request.
// A list has the login's spaces among its own.
func (j *Judge) isBoundForLogin(o *owner) bool {
	return j.actsAs(j.Giver, o.Login) || !o.listed && overlap(j.mayMean(o), j.passedOver(o.Giver))
}

// loginMayMean reports whether an owner is one for whom the giver's login could ask, had it taken no role.
func (j *Judge) loginMayMean(o *owner) bool {
	return overlap(j.passedOver(j.Giver), slices.Concat(o.spaces, j.reach(o.Giver))) || slices.Contains(j.ownLogins, o.Acting) || j.hasActedAs(o, j.Login)
}

// mayMean returns the spaces in which a request of the giver may have been given, at the time of an owner's fate or since.
func (j *Judge) mayMean(o *owner) []string {
	return slices.Concat(j.reached, j.loginSpaces(j.Giver), j.borrowed(j.Giver, o.era))
}

// isTiedTo reports whether the giver and an owner that has a space may send one request, though their spaces differ.
func (j *Judge) isTiedTo(o *owner) bool { return j.sharesASpace(o) || j.sharesARole(o) }

// sharesASpace never compares one login's space with the other's, or a pool that has one would join its tenants.
func (j *Judge) sharesASpace(o *owner) bool {
	if overlap(j.mayMean(o), slices.Concat(o.spaces, j.reach(o.Giver), j.borrowed(o.Giver, o.era))) || overlap(j.reached, o.loginSpaces) {
		return true
	}
	if j.isDropped(o.Login) && overlap(j.reached, j.heirs(o.spaces)) { // It was not there to move with the others.
		return true
	}
	return o.listed && slices.Contains(o.others, j.holder(j.Giver)) // A list has the roles that were in its spaces.
}

// sharesARole does not count a login under two roles, which is a pool. But a superuser needs no grant, so nothing says that it is one.
func (j *Judge) sharesARole(o *owner) bool {
	return j.actsAs(j.Giver, o.Acting) || j.hasActedAs(o, j.Acting) || o.Login == j.Login && j.isSuperuser(j.Login)
}

// hasActedAs is actsAs for an owner that has a space, now or at the time of its fate.
func (j *Judge) hasActedAs(o *owner, oid uint32) bool {
	return j.actsAs(o.Giver, oid) || slices.Contains(o.others, oid)
}

// fromNoSpace is for a giver that has none. Any space may mean its request, so each one's fate stops it.
func (j *Judge) fromNoSpace(o *owner, f txn.Fate) bearing {
	switch {
	case o.Giver == j.Giver:
		return own
	case f.Committed != 0 && j.isSuperuser(j.Login) && !j.isTiedTo(o) && !slices.ContainsFunc(j.writers(j.Giver), func(oid uint32) bool { return j.hasActedAs(o, oid) }):
		return foreign // A superuser is told of every space's commits, and would take this one for its own.
	}
	return doubtful
}

func (j *Judge) towardsNoSpace(o *owner, could couldSend) bearing {
	var entered []string
	for _, oid := range o.roles() {
		entered = ordered(append(entered, j.present(oid)...))
	}
	// A space that its roles have left may be from before the fate or after it, and so only gives a doubt.
	switch ever := j.ever(o.roles()...); {
	case slices.Equal(entered, j.spaces) && slices.Equal(ever, j.spaces):
		return own
	case overlap(j.mayMean(o), ever), j.isDropped(o.Login), j.isDropped(o.Acting), j.isAmong(o), overlap(j.ownLogins, o.others):
		return doubtful
	case overlap(j.passedOver(j.Giver), ever):
		return askable
	case len(entered) > 0:
		return foreign
	}
	// They may have met through a group until the giver got its space. Either sign of a stranger will do, since a superuser has parted them.
	if groups := j.commonWriters(o); len(groups) > 0 && !j.couldHaveGranted(o, groups) && could(o) {
		return doubtful
	}
	return askable
}

func (j *Judge) withoutSpaces(o *owner, could couldSend) bearing {
	givers := []uint32{o.Login, o.Acting}
	if o.listed {
		givers = o.others
	}
	switch {
	case overlap(j.ownLogins, givers):
		return own
	case j.isAmong(o), overlap(j.reached, j.ever(o.roles()...)):
		return doubtful
	}
	// Members of a group that may write send each other's copies. But any member can grant it that right on a table of its own.
	groups := j.commonWriters(o)
	if len(groups) == 0 || j.couldHaveGranted(o, groups) && !could(o) {
		return foreign
	}
	return doubtful
}

// isAmong reports whether the giver is one of an owner's roles, or a member of a login that gave it.
func (j *Judge) isAmong(o *owner) bool {
	all := o.roles()
	return slices.Contains(all, j.Login) || slices.Contains(all, j.Acting) || overlap(j.ownLogins, all[:2]) || o.listed && overlap(j.ownLogins, all)
}

func (j *Judge) commonWriters(o *owner) []uint32 {
	all := o.roles()
	return slices.DeleteFunc(j.writers(j.Giver), func(oid uint32) bool { return !slices.Contains(all, oid) })
}

// couldHaveGranted reports whether an owner's roles own all through which some groups may write. It is false if any of them is
// unknown, or a superuser.
func (j *Judge) couldHaveGranted(o *owner, groups []uint32) bool {
	if slices.ContainsFunc(o.roles(), func(oid uint32) bool { return j.isDropped(oid) || j.isSuperuser(oid) }) {
		return false
	}
	theirs := j.living(o)
	for _, group := range groups {
		for grantor := range j.c.OwnersThatLetWrite(j.c.RoleByOID(group).Name) {
			if !slices.ContainsFunc(theirs, func(role *catalog.Role) bool { return j.c.Owns(role, grantor) }) {
				return false
			}
		}
	}
	return true
}

// living returns an owner's roles. Those that the catalog lacks are nil, and so count as superusers.
func (j *Judge) living(o *owner) (all []*catalog.Role) {
	for _, oid := range o.roles() {
		all = append(all, j.c.RoleByOID(oid))
	}
	return all
}
