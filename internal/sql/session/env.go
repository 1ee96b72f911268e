package session

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// A runner is its statements' engine.Env. What the program carries is the same in every attempt. If one
// beside an adjudicator asks for what only the session knows, it is sent back to its gateway.

// Notice implements engine.Env. It cannot fail, so past the limit on answers it drops the notice.
func (r *runner) Notice(severity string, notice *pgerr.Error) {
	if severity == "DEBUG" && !r.op.identity.debugs {
		return
	}
	if r.drain() == nil {
		r.out = appendReport(r.out, recordNotice, severity, notice)
	}
}

// These implement engine.Env, from what the program carries.
func (r *runner) User() string           { return r.op.identity.user }
func (r *runner) UserOID() uint32        { return r.assumed.userOID }
func (r *runner) Trusted() bool          { return r.assumed.trusted }
func (r *runner) Role() string           { return r.op.identity.role }
func (r *runner) Scope() engine.Scope    { return r.assumed.scope }
func (r *runner) ISOIntervals() bool     { return cmp.Or(r.present, r.op.identity).isoIntervals }
func (r *runner) Zone() *time.Location   { return r.zones().Of(cmp.Or(r.present, r.op.identity).loaded) }
func (r *runner) InBlock() bool          { return r.op.inBlock }
func (r *runner) ReadOnly() bool         { return r.op.readOnly }
func (r *runner) TransactionTime() int64 { return r.program.now }

func (r *runner) zones() types.Zones { return r.x.Schema().Zones() }

// asBound is the environment of a statement's parameters and literals, which no later SET concerns.
type asBound struct{ *runner }

func (b asBound) Zone() *time.Location { return b.zones().Of(b.op.identity.loaded) }

// asPrepared is the environment of the literals of a statement that was prepared in another zone.
type asPrepared struct{ *runner }

func (p asPrepared) Zone() *time.Location { return p.zones().Of(p.op.preparedIn) }

// Resumer implements engine.Env.
func (r *runner) Resumer() exec.Resumer {
	id, in, readOnly, received := r.op.identity, r.op.settings, r.op.readOnly, r.op.received
	return func(env exec.Env) func() {
		later := env.(*runner)
		own, resumed := later.op, *later.op
		resumed.identity, resumed.settings, resumed.readOnly, resumed.received = id, in, readOnly, received
		later.op = &resumed
		return func() { later.op = own }
	}
}

// ClockTime implements engine.Env.
func (r *runner) ClockTime() int64 { return r.tx.Clock(r.program.now) }

// StatementTime implements engine.Env.
func (r *runner) StatementTime() int64 {
	r.needsGateway = r.needsGateway || r.session == nil && r.program.hasLaterOps
	return max(r.op.received, r.program.now)
}

// RowTime implements engine.Env. An open transaction uses the clock, and its replays the same readings.
func (r *runner) RowTime() int64 {
	if r.op.shown != nil {
		return r.op.shown.began
	}
	if r.session != nil && r.session.open != nil {
		return r.session.db.TimeOfDay()
	}
	return r.program.now
}

// seed starts the random numbers, unless that has been done.
func (r *runner) seed() {
	if r.seeded {
		return
	}
	var seed [32]byte
	for i := 0; i < len(seed); i += 8 {
		binary.LittleEndian.PutUint64(seed[i:], r.env.Random())
	}
	if r.program.hasSeed {
		seed = [32]byte{}
		copy(seed[:], r.program.seed[:])
	}
	if r.op.shown != nil {
		binary.LittleEndian.PutUint64(seed[len(r.program.seed):], uint64(r.op.shown.began))
	}
	r.random.Seed(seed)
	r.seeded = true
}

// Random implements engine.Env.
func (r *runner) Random() uint64 {
	r.seed()
	if st := r.op.statement; st != nil && !st.random.Load() {
		st.random.Store(true)
	}
	return r.random.Uint64()
}

// Setting implements engine.Env.
func (r *runner) Setting(name string) (string, bool) {
	name = strings.ToLower(name)
	if name == "transaction_read_only" { // The session's mode may be that of a later statement.
		return option.OnOff(r.op.readOnly), true
	}
	if s := r.session; s != nil {
		if name == statusSetting && !r.actorMaySeeStatus() {
			return "", false
		}
		if name == nextNameSetting { // A replay must not see what a later statement has set.
			return r.op.nextName, true
		}
		s.noteSettingRead(name)
		return s.setting(r.op.settings, name)
	}
	for _, read := range r.program.settings {
		if string(read.name) == name {
			return string(read.value), read.exists
		}
	}
	r.needsGateway = true
	return "", false
}

// NoSuchSetting implements engine.Env.
func (*runner) NoSuchSetting(name string) error { return errUnknownSetting(name) }

// ClientAddress implements engine.Env.
func (r *runner) ClientAddress() netip.AddrPort {
	if r.session == nil {
		r.needsGateway = true
		return netip.AddrPort{}
	}
	if r.session.standsIn { // What it computed would be wrong for every client.
		fail.With("55000", "the expression depends on the address of a client")
	}
	return r.session.address
}

// actorMaySeeStatus keeps the privilege that the user had at login from the code of other roles.
func (r *runner) actorMaySeeStatus() bool {
	actor := r.x.Actor().User
	if actor == r.op.identity.user {
		return true
	}
	c := r.session.siteSchema().Catalog
	if role := c.Role(actor); role != nil {
		return c.AllowsStatus(role)
	}
	return actor == catalog.Founder || r.x.Actor().Role == nil
}

// Settings implements engine.Env.
func (r *runner) Settings() (list []engine.Setting) {
	if r.session == nil {
		r.needsGateway = true
		return nil
	}
	for _, name := range slices.Concat(definitionNames, transactionSettings) {
		d := definitions[name]
		s := engine.Setting{Name: cmp.Or(d.name, name), Type: cmp.Or(d.typ.Name, "string"), Unit: d.typ.Unit, Context: "user"}
		if d.flags&privileged != 0 {
			s.Context = "superuser"
		} else if d.apply == nil && d.name != "" {
			s.Context = "internal"
		}
		value, set := r.x.Overridden(name)
		if !set {
			value, _ = r.Setting(name)
		}
		reset, _ := r.session.defaults.get(name)
		s.Value, s.Initial, s.Reset = d.typ.WithoutUnit(value), d.typ.WithoutUnit(d.initial), d.typ.WithoutUnit(reset)
		list = append(list, s)
	}
	return list
}

// CheckSetting implements engine.Env.
func (r *runner) CheckSetting(name, value string) (engine.Setting, error) {
	name = strings.ToLower(name)
	changed, err := (&settings{values: map[string]string{}, identity: r.op.identity}).with(name, value)
	if err != nil {
		return engine.Setting{}, err
	}
	return engine.Setting{Name: cmp.Or(definitions[name].name, name), Value: changed.values[name]}, nil
}

// PrivilegedSetting implements engine.Env.
func (*runner) PrivilegedSetting(name string) bool {
	return definitions[strings.ToLower(name)].flags&privileged != 0
}

// Configure implements engine.Env. Only a query that is answered locally runs exactly once, and in its turn.
func (r *runner) Configure(name string, value types.Value, local bool) (shown string, err error) {
	if name = strings.ToLower(name); r.op.statement == nil || r.op.statement.local == nil {
		return r.override(name, value, local)
	}
	if value.IsNull() {
		err = r.session.reset(name, local)
	} else {
		err = r.session.choose(name, value.Text(), local)
	}
	r.op.settings, r.op.readOnly, r.present = r.session.settings, r.session.readOnly, r.session.settings.identity
	r.op.nextName = r.session.nextName
	r.x.SetUser(cmp.Or(r.present.role, r.present.user))
	shown, _ = r.Setting(name)
	return shown, err
}

// Last implements engine.Env.
func (r *runner) Last() txn.Summary {
	if r.session == nil {
		r.needsGateway = true
		return txn.Summary{}
	}
	return r.session.last
}
