package session

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/nameowner"
	"tidewater/internal/txn"
)

// This file tells package nameowner who gives a name or asks after it, by the catalog of the transaction that does.

// giver returns who an identity is by a catalog. It reports false if that lacks the role, or does not let the login take it.
func (id *identity) giver(c *catalog.Catalog) (g nameowner.Giver, known bool) {
	g = nameowner.Giver{Login: id.userOID, Acting: id.userOID}
	if id.role == "" || id.role == catalog.Founder {
		return g, true
	}
	login, role := c.RoleByOID(id.userOID), c.Role(id.role)
	if role == nil || login == nil && !id.trusted || !c.Owns(login, id.role) {
		return g, false
	}
	g.Acting = role.OID
	return g, true
}

// own gives the transaction a name. Its owners are a guess for a call, which has no snapshot. Whoever commits the name checks them.
func (s *Session) own(text string) {
	id, schema, format := s.settings.identity, s.engine.sql.Latest(), s.engine.sql.Format()
	if format < wire.Format12 && !id.isBareFounder() { // An earlier release checks nothing.
		schema = s.siteSchema()
	}
	owners := txn.Everybody
	if g, known := id.giver(schema.Catalog); known || format < wire.Format12 && !id.loginIsSuperuser(schema) {
		owners = nameowner.Owners(schema.Catalog, format, g)
	} else if format >= wire.Format12 {
		owners = nameowner.Unknown
	}
	s.name, s.giver = txn.OwnedName(text, owners), id
}

func (id *identity) isBareFounder() bool { return id.userOID == 0 && id.role == "" }

// ownersCheck is for a runner beside an adjudicator, and remembers the last owners that have held.
type ownersCheck struct {
	catalog *catalog.Catalog
	owners  txn.Owners
}

// ownersHold follows an attempt. Like any statement that relies on the roles, it would not commit if they had changed since.
func ownersHold[T []byte | txn.Owners](r *runner, of T) bool {
	c, last := r.x.Schema().Catalog, &r.ownersChecked
	if c == last.catalog && string(of) == string(last.owners) {
		return true
	}
	if !nameowner.Hold(c, txn.Owners(of)) {
		return false
	}
	*last = ownersCheck{c, txn.Owners(of)}
	return true
}

// OwnersHold implements txn.OwnersChecker.
func (t *routine) OwnersHold(of []byte) bool { return ownersHold(t.runner, of) }

// nameRule implements txn.NameRule for a session.
type nameRule struct{ *Session }

var roleDefinitions = []keys.Definition{catalog.Global}

func (n nameRule) catalogOf(tx txn.Tx) (*catalog.Catalog, error) {
	schema, err := n.engine.sql.SchemaOf(tx)
	if err != nil {
		return nil, err
	}
	tx.Rely(roleDefinitions)
	return schema.Catalog, nil
}

func (n nameRule) Check(tx txn.Tx, name string, fates txn.Fates) error {
	c, err := n.catalogOf(tx)
	if err != nil {
		return err
	}
	g, known := n.giver.giver(c)
	if !known { // Its statement will fail, or the snapshot is too old to count.
		return nil
	}
	judge, err := n.judge(tx, c, g)
	if err != nil {
		return err
	}
	return judge.Check(name, fates)
}

func (n nameRule) judge(tx txn.Tx, c *catalog.Catalog, g nameowner.Giver) (*nameowner.Judge, error) {
	c, err := n.engine.sql.WithFormerNameSpaces(tx, c)
	if err != nil {
		return nil, err
	}
	return nameowner.NewJudge(c, n.engine.sql.Format(), g), nil
}

func (n nameRule) Give(tx txn.Tx, name string, fates txn.Fates, wrote iter.Seq[keys.Table]) (txn.Owners, error) {
	format := n.engine.sql.Format()
	if len(fates) == 0 && n.giver.isBareFounder() {
		return nameowner.Owners(nil, format, nameowner.Giver{}), nil
	}
	c, err := n.catalogOf(tx)
	if err != nil {
		return txn.Everybody, err
	}
	g, _ := n.giver.giver(c)
	if len(fates) > 0 {
		var judge *nameowner.Judge
		if judge, err = n.judge(tx, c, g); err == nil {
			err = judge.CheckWriter(name, fates, wrote)
		}
	}
	return nameowner.Owners(c, format, g), err
}

// lastDelegation spares each named transaction a pass over the catalog.
type lastDelegation struct {
	catalog *catalog.Catalog
	format  wire.Format
	giver   nameowner.Giver
	may     bool
}

func (n nameRule) MayDelegate(tx txn.Tx) (bool, error) {
	format := n.engine.sql.Format()
	if format >= wire.Format12 || format < wire.Format10 || n.giver.isBareFounder() {
		return true, nil
	}
	c, err := n.catalogOf(tx)
	if err != nil {
		return false, err
	}
	g, known := n.giver.giver(c)
	if !known {
		return false, nil
	}
	if last := n.lastDelegation; last == nil || last.catalog != c || last.format != format || last.giver != g {
		judge, err := n.judge(tx, c, g)
		if err != nil {
			return false, err
		}
		n.lastDelegation = &lastDelegation{c, format, g, judge.ListsSuffice()}
	}
	return n.lastDelegation.may, nil
}

// question returns a name that has, in place of owners, its purpose, the OID of the role whose privileges it has, and the role
// that the login has taken. One for all roles is a plain text.
func question(text string, purpose nameowner.Purpose, actor uint32, role string) string {
	return txn.OwnedName(text, txn.Owners(append(binary.BigEndian.AppendUint32([]byte{byte(purpose)}, actor), role...)))
}

// lastAsker spares a statement that asks after many names a pass over the catalog for each.
type lastAsker struct {
	catalog *catalog.Catalog
	format  wire.Format
	of      txn.Owners
	asker   *nameowner.Asker
}

var errNoSchemaYet = &pgerr.Error{
	Code:    pgerr.CannotServe,
	Message: "the outcome of a named transaction is not known in a cluster that has no schema yet, since a backup may be about to be restored",
	Hint:    "Ask again once `tidewater restore` has ended, or anything has been created.",
}

// Ask forbids no name while a restore could still begin.
func (n nameRule) Ask(tx txn.Tx, name string, fates txn.Fates) (txn.Answer, error) {
	answer, err := n.ask(tx, name, fates)
	if err != nil || !answer.Open {
		return answer, err
	}
	version, err := tx.Get(keys.SchemaVersion, txn.Unchecked)
	if err == nil && version == nil {
		err = errNoSchemaYet
	}
	return answer, err
}

func (n nameRule) ask(tx txn.Tx, name string, fates txn.Fates) (txn.Answer, error) {
	_, of := txn.SplitName(name)
	if of == txn.Everybody {
		return fates.AnswerFor(txn.Everybody), nil
	}
	c, err := n.catalogOf(tx)
	if err != nil {
		return txn.Answer{}, err
	}
	asker, err := n.askerFor(tx, c, of)
	if err != nil {
		return txn.Answer{}, err
	}
	return asker.Ask(name, fates)
}

func (n nameRule) askerFor(tx txn.Tx, c *catalog.Catalog, of txn.Owners) (*nameowner.Asker, error) {
	format := n.engine.sql.Format()
	if last := n.lastAsker; last != nil && last.catalog == c && last.format == format && last.of == of {
		return last.asker, nil
	}
	id := *n.settings.identity
	id.role = string(of[5:])
	g, known := id.giver(c)
	purpose, actor := nameowner.Purpose(of[0]), binary.BigEndian.Uint32([]byte(of[1:5]))
	if purpose == nameowner.ForDecline {
		actor = g.Acting
	} else if !known || c.RoleByOID(actor) == nil {
		return nil, pgerr.New("42501", "permission denied to settle an outcome, since the caller's role has been dropped or revoked, or has yet to commit")
	}
	noted, err := n.engine.sql.WithFormerNameSpaces(tx, c)
	if err != nil {
		return nil, err
	}
	asker := nameowner.NewAsker(noted, format, purpose, g, actor)
	n.lastAsker = &lastAsker{c, format, of, asker}
	return asker, nil
}
