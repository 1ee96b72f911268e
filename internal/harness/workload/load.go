package workload

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/workload/app"
	"tidewater/internal/harness/workload/batches"
	"tidewater/internal/harness/workload/caps"
	"tidewater/internal/harness/workload/payments"
	"tidewater/internal/harness/workload/payout"
	"tidewater/internal/harness/workload/queue"
	"tidewater/internal/harness/workload/tenants"
	"tidewater/internal/harness/workload/tpcc"
)

// A Load is the traffic of one application, with connections, figures and an audit of its own. Any number of loads
// may run alone or beside Ferrolink. The sites send equal shares.
type Load struct {
	Name string `json:"name"`
	// A load is an open loop of Rate transactions a second, or else a closed loop of Clients.
	Rate    float64 `json:"rate,omitempty"`
	Clients int     `json:"clients,omitempty"`
	// These are as in a Plan.
	SurgeRate   float64       `json:"surge_rate,omitempty"`
	SurgeFor    time.Duration `json:"surge_for_ns,omitempty"`
	Connections int           `json:"connections,omitempty"`
	DropRefused bool          `json:"drop_refused,omitempty"`
	// Replay sets tidewater.replay on each connection.
	//
	// It is off, as for any client. Set it for interactive loads: with ForUpdate, TPC-C then made about 1,790 a second, with 1%
	// retried (5426e81, journal/runs/tpc.md). Its own share of that was not measured. See journal/replay.md.
	Replay bool `json:"replay,omitempty"`

	// Each of the rest belongs to some applications only. LoadsHelp says which.
	//
	// ForUpdate, Interactive and Range choose another way to write the same application, and are off so that it runs in its
	// plainest. Set them to measure locks, round trips, or a scan that writes. journal/runs/tpc.md and journal/runs/contention.md have figures;
	// see journal/loads.md.
	ForUpdate   bool  `json:"for_update,omitempty"`
	Interactive bool  `json:"interactive,omitempty"`
	Warehouses  int64 `json:"warehouses,omitempty"`
	Shrink      int64 `json:"shrink,omitempty"`
	BusyCards   int64 `json:"busy_cards,omitempty"`
	Accounts    int   `json:"accounts,omitempty"`
	Range       bool  `json:"range,omitempty"`
	// Size is the number of wallets, items or tenants. With 0, a run uses those that are loaded.
	Size int64 `json:"size,omitempty"`
}

// LoadsHelp tells people what ParseLoad reads.
const LoadsHelp = `A load is written NAME[,OPTION]..., and runs alone (--workload) or beside another (--beside):
  caps         sums a card's rows and adds one; rate=10000, busy-cards=(a tenth of the rate)
  tpcc         TPC-C as functions; rate=1000, warehouses=10, interactive, for-update
  ledger       payments in a double-entry ledger, with hot merchants; rate=5000, wallets=1000000
  batches      small writes to jsonb rows, among batches and an outbox; rate=5000, items=500000
  tenants      tenants with a few hot rows each; rate=10000, tenants=300
  queue        workers take jobs with SKIP LOCKED; clients=30
  hot-account  interactive updates of Ferrolink's busiest account; rate=1, for-update
  bulk         one message changes many fare accounts; rate=100, accounts=100, range
All take rate=N for an open loop or clients=N for a closed one, and connections=N, surge=N,
surge-for=30s, drop-refused and replay.`

// A loadKind is what a load's name stands for.
type loadKind struct {
	name string
	// rate or clients is the default.
	rate    float64
	clients int
	// wait is a generous guess at a transaction's, from which the number of connections follows.
	wait      time.Duration
	leastSize int64
	// onFerrolink says that it writes to Ferrolink's tables.
	onFerrolink bool
	options     func(*Load, *flag.FlagSet)
	app         func(Load) app.App
}

var loadKinds = []loadKind{
	{
		name: "caps", rate: 10_000, wait: 400 * time.Millisecond,
		options: func(l *Load, f *flag.FlagSet) { f.Int64Var(&l.BusyCards, "busy-cards", 0, "") },
		app: func(l Load) app.App {
			return caps.App{BusyCards: cmp.Or(l.BusyCards, int64(l.Rate/10), int64(l.Clients/2), 1)}
		},
	},
	{
		name: "tpcc", rate: 1000, wait: 400 * time.Millisecond,
		options: func(l *Load, f *flag.FlagSet) {
			f.Int64Var(&l.Warehouses, "warehouses", 0, "")
			f.Int64Var(&l.Shrink, "shrink", 0, "")
			f.BoolVar(&l.Interactive, "interactive", false, "")
			f.BoolVar(&l.ForUpdate, "for-update", false, "")
		},
		app: func(l Load) app.App {
			return &tpcc.App{Warehouses: l.Warehouses, Shrink: l.Shrink, Interactive: l.Interactive, ForUpdate: l.ForUpdate}
		},
	},
	{
		name: "ledger", rate: 5000, wait: 250 * time.Millisecond, leastSize: payments.LeastWallets,
		options: func(l *Load, f *flag.FlagSet) { f.Int64Var(&l.Size, "wallets", 0, "") },
		app:     func(l Load) app.App { return &payments.App{Wallets: l.Size} },
	},
	{
		name: "batches", rate: 5000, wait: 400 * time.Millisecond, leastSize: batches.LeastItems,
		options: func(l *Load, f *flag.FlagSet) { f.Int64Var(&l.Size, "items", 0, "") },
		app:     func(l Load) app.App { return &batches.App{Items: l.Size} },
	},
	{
		name: "tenants", rate: 10_000, wait: 200 * time.Millisecond, leastSize: tenants.LeastTenants,
		options: func(l *Load, f *flag.FlagSet) { f.Int64Var(&l.Size, "tenants", 0, "") },
		app:     func(l Load) app.App { return &tenants.App{Tenants: l.Size} },
	},
	{
		name: "queue", clients: 30, wait: 400 * time.Millisecond,
		options: func(*Load, *flag.FlagSet) {},
		app:     func(Load) app.App { return queue.App{} },
	},
	{
		name: "hot-account", rate: 1, wait: time.Second, onFerrolink: true,
		options: func(l *Load, f *flag.FlagSet) { f.BoolVar(&l.ForUpdate, "for-update", false, "") },
		app:     func(l Load) app.App { return payout.App{ForUpdate: l.ForUpdate} },
	},
	{
		name: "bulk", rate: 100, wait: time.Second, onFerrolink: true,
		options: func(l *Load, f *flag.FlagSet) {
			f.IntVar(&l.Accounts, "accounts", 0, "")
			f.BoolVar(&l.Range, "range", false, "")
		},
		app: func(l Load) app.App { return payout.App{Accounts: cmp.Or(l.Accounts, 100), Range: l.Range} },
	},
}

// kind returns nil if the load's name is unknown.
func (l Load) kind() *loadKind {
	if i := slices.IndexFunc(loadKinds, func(k loadKind) bool { return k.name == l.Name }); i >= 0 {
		return &loadKinds[i]
	}
	return nil
}

func (l Load) app() app.App { return l.kind().app(l) }

func (l *Load) flags() *flag.FlagSet {
	f := flag.NewFlagSet(l.Name, flag.ContinueOnError)
	f.SetOutput(io.Discard)
	given := *l // Each flag writes its default.
	f.Float64Var(&l.Rate, "rate", 0, "")
	f.IntVar(&l.Clients, "clients", 0, "")
	f.Float64Var(&l.SurgeRate, "surge", 0, "")
	f.DurationVar(&l.SurgeFor, "surge-for", 0, "")
	f.IntVar(&l.Connections, "connections", 0, "")
	f.BoolVar(&l.DropRefused, "drop-refused", false, "")
	f.BoolVar(&l.Replay, "replay", false, "")
	l.kind().options(l, f)
	*l = given
	return f
}

// ParseLoad reads a load as LoadsHelp describes it.
func ParseLoad(text string) (Load, error) {
	words := strings.Split(text, ",")
	l := Load{Name: words[0]}
	if l.kind() == nil {
		return l, fmt.Errorf("there is no load %q\n%s", l.Name, LoadsHelp)
	}
	f := l.flags()
	for _, option := range words[1:] {
		if err := f.Parse([]string{"-" + option}); err != nil {
			return l, fmt.Errorf("%s cannot take %q\n%s", l.Name, option, LoadsHelp)
		}
	}
	return l, nil
}

// String returns what ParseLoad reads.
func (l Load) String() string {
	words := []string{l.Name}
	l.flags().VisitAll(func(f *flag.Flag) {
		switch value := f.Value.String(); value {
		case f.DefValue:
		case "true":
			words = append(words, f.Name)
		default:
			words = append(words, f.Name+"="+value)
		}
	})
	return strings.Join(words, ",")
}

// settle checks the load and fills in its defaults.
func (l *Load) settle() error {
	kind := l.kind()
	if kind == nil {
		return fmt.Errorf("there is no load %q", l.Name)
	}
	if l.Rate == 0 && l.Clients == 0 {
		l.Rate, l.Clients = kind.rate, kind.clients
	}
	if err := l.validate(); err != nil {
		return fmt.Errorf("%v: %w", l, err)
	}
	if l.Rate > 0 {
		l.Connections = cmp.Or(l.Connections, 30+int(l.topRate()*kind.wait.Seconds()))
	}
	return nil
}

func (l Load) validate() error {
	const mostShrink, mostSize = 100, 100_000_000
	switch {
	case min(l.Rate, l.SurgeRate) < 0 || min(int64(l.Clients), int64(l.Connections), l.Warehouses, l.Shrink, l.BusyCards, int64(l.Accounts)) < 0:
		return errors.New("no option may be negative")
	case l.Clients > 0 && l.topRate()+float64(l.Connections) > 0:
		return errors.New("a closed loop has clients, and no rate, surge or connections")
	case (l.SurgeRate > 0) != (l.SurgeFor > 0):
		return errors.New("give a surge both a rate and a length")
	case l.Size != 0 && (l.Size < l.kind().leastSize || l.Size > mostSize):
		return fmt.Errorf("choose a size from %d to %d", l.kind().leastSize, mostSize)
	case l.Accounts > payout.FareAccounts:
		return fmt.Errorf("there are only %d fare accounts", payout.FareAccounts)
	case l.Shrink > 0 && mostShrink%l.Shrink != 0:
		return fmt.Errorf("shrink must divide %d", mostShrink)
	case l.Name == "tpcc" && l.ForUpdate && !l.Interactive:
		return errors.New("for-update goes with interactive")
	}
	return nil
}

func (l Load) topRate() float64 { return max(l.Rate, l.SurgeRate) }

// rateAt returns the rate at a time since the end of the warm-up.
func (l Load) rateAt(t time.Duration) float64 {
	if 0 <= t && t < l.SurgeFor {
		return l.SurgeRate
	}
	return l.Rate
}
