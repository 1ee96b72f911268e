package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

type op struct{ group, name, body string }
type call struct {
	name    string
	me      int64
	p, u, z int
	res     string
	raw     string
}
type tx struct {
	calls  []call
	state  string
	form   string
	node   string
	t0, t1 time.Duration
	seen   int
	ts     string
	name   string
}
type node struct {
	Name, Site, Sql, Http string
	Data                  string
}

var bg = context.Background()

func must(err error) {
	if err != nil {
		fmt.Println("FATAL", err)
		os.Exit(2)
	}
}
func q(c *pgconn.PgConn, s string) [][][]byte {
	r, err := c.Exec(bg, s).ReadAll()
	if err != nil {
		must(fmt.Errorf("%.200s: %w", s, err))
	}
	if len(r) == 0 {
		return nil
	}
	return r[len(r)-1].Rows
}
func (c *call) args() [][]byte {
	return [][]byte{[]byte(fmt.Sprint(c.me)), []byte(strconv.Itoa(c.p)), []byte(strconv.Itoa(c.u)), []byte(strconv.Itoa(c.z))}
}
func val(b []byte) string {
	if b == nil {
		return "NULL"
	}
	return string(b)
}
func metrics(n node) map[string]float64 {
	m := map[string]float64{}
	r, err := (&http.Client{Timeout: time.Second}).Get(n.Http + "/metrics")
	if err != nil {
		return m
	}
	b, _ := io.ReadAll(r.Body)
	r.Body.Close()
	for _, l := range strings.Split(string(b), "\n") {
		if f := strings.Fields(l); len(f) == 2 {
			v, _ := strconv.ParseFloat(f[1], 64)
			m[strings.TrimPrefix(f[0], "tidewater_")] = v
		}
	}
	return m
}
func main() {
	dir := flag.String("dir", "", "the folder of a lab that runs")
	bin := flag.String("bin", "", "the tidewater program")
	pg := flag.String("pg", "", "the URL of an empty PostgreSQL")
	seed := flag.Uint64("seed", 1, "fixes the clients' draws")
	clients := flag.Int("clients", 900, "how many connections write")
	dur := flag.Duration("d", 30*time.Second, "for how long they write")
	faults := flag.String("faults", "", "the faults, separated by commas")
	groups := flag.String("groups", "", "the groups of operations to use")
	inter := flag.Int("inter", 2, "percent")
	ddl := flag.Bool("ddl", false, "change the schema meanwhile")
	rare := flag.Bool("rare", false, "also use the rare operations")
	hots := flag.String("hot", "40,300,2000,20000", "the sizes of the sets of hot keys")
	opsf := flag.String("ops", "ops.txt", "the file of operations")
	schf := flag.String("schema", "schema.sql", "the file of the schema")
	named := flag.Int("named", 0, "percent")
	verify := flag.Bool("verify", false, "also compare the copies")
	rr := flag.Bool("rr", false, "REPEATABLE READ: check invariants, and do not replay")
	flag.Parse()
	var lab struct{ Nodes []node }
	b, _ := os.ReadFile(*dir + "/lab.json")
	must(json.Unmarshal(b, &lab))
	var ops, rares []op
	var gs, raws []string
	b, _ = os.ReadFile(*opsf)
	sb, _ := os.ReadFile(*schf)
	stmts := strings.Split(strings.TrimSpace(string(sb)), "\n")
	var tables []string
	for _, m := range regexp.MustCompile(`CREATE TABLE (\w+)`).FindAllStringSubmatch(string(sb), -1) {
		tables = append(tables, m[1])
	}
	stmts = append(stmts, "CREATE TABLE gate (id int PRIMARY KEY, n bigint)", "INSERT INTO gate SELECT g, 0 FROM generate_series(0, 63) g")
	tables = append(tables, "gate")
	for _, l := range strings.Split(strings.TrimSpace(string(b)), "\n") {
		f := strings.SplitN(l, " ", 3)
		o := op{f[0], "f_" + f[1], f[2]}
		if o.group == "raw" {
			raws = append(raws, o.body)
			continue
		}
		if o.group == "rare" {
			rares = append(rares, o)
		} else if *groups != "" && !strings.Contains(","+*groups+",", ","+o.group+",") {
			continue
		} else {
			ops = append(ops, o)
			if len(gs) == 0 || gs[len(gs)-1] != o.group {
				gs = append(gs, o.group)
			}
		}
		for _, v := range [][3]string{{"", "", ""}, {"_g", "UPDATE gate SET n = n + 1 WHERE id = me % 64 RETURNING n INTO gn;", " || '#' || gn"}} {
			stmts = append(stmts, fmt.Sprintf("CREATE FUNCTION %s%s(me bigint, p int, u int, z int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE res text; i bigint; j bigint; gn bigint; BEGIN %s %s INSERT INTO rc VALUES (me); RETURN coalesce(res, '-')%s; END $$", o.name, v[0], o.body, v[1], v[2]))
		}
	}
	tw, err := pgconn.Connect(bg, lab.Nodes[0].Sql)
	must(err)
	connect := func(database string) *pgconn.PgConn {
		config, err := pgconn.ParseConfig(*pg)
		must(err)
		config.Database = database
		c, err := pgconn.ConnectConfig(bg, config)
		must(err)
		return c
	}
	pa := connect("postgres")
	db := fmt.Sprint("d", os.Getpid())
	q(pa, "CREATE DATABASE "+db)
	pc := connect(db)
	defer func() { pc.Close(bg); q(pa, "DROP DATABASE "+db+" WITH (FORCE)") }()
	for i := 0; i < len(stmts); i += 25 {
		s := strings.Join(stmts[i:min(i+25, len(stmts))], ";\n")
		q(tw, s)
		q(pc, s)
	}
	q(pc, "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan")
	type phase struct {
		ops  []op
		hot  int
		gate int
	}
	var cur atomic.Pointer[phase]
	rng := rand.New(rand.NewPCG(*seed, 1))
	hs := strings.Split(*hots, ",")
	next := func() {
		p := &phase{gate: []int{0, 50, 100}[rng.IntN(3)]}
		p.hot, _ = strconv.Atoi(hs[rng.IntN(len(hs))])
		for range 1 + rng.IntN(5) {
			g := gs[rng.IntN(len(gs))]
			for _, o := range ops {
				if o.group == g {
					p.ops = append(p.ops, o)
				}
			}
		}
		cur.Store(p)
	}
	next()
	var ids atomic.Int64
	var stop atomic.Bool
	var mu sync.Mutex
	var all []*tx
	var wg sync.WaitGroup
	errs := map[string]int{}
	began := time.Now()
	client := func(i int, special bool) {
		defer wg.Done()
		n := lab.Nodes[i%len(lab.Nodes)]
		r := rand.New(rand.NewPCG(*seed, uint64(i)+7))
		var c *pgconn.PgConn
		var prep map[string]bool
		var mine []*tx
		kind := r.IntN(100)
		time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
		for !stop.Load() {
			ctx, cancel := context.WithTimeout(bg, 25*time.Second)
			if c == nil || c.IsClosed() {
				var err error
				if c, err = pgconn.Connect(ctx, n.Sql); err != nil {
					c = nil
					cancel()
					time.Sleep(300 * time.Millisecond)
					continue
				}
				prep = map[string]bool{}
				if *rr {
					c.Exec(ctx, "SET default_transaction_isolation = 'repeatable read'").ReadAll()
				}
				if kind < *inter && i%2 == 0 {
					c.Exec(ctx, "SET tidewater.replay = on").ReadAll()
				}
			}
			cancel()
			ctx = bg
			c.Conn().SetDeadline(time.Now().Add(25 * time.Second))
			ph := cur.Load()
			t := &tx{node: n.Name, form: "one"}
			count := 1
			switch {
			case special:
				t.form = "one"
				defer func() { mu.Lock(); errs["bulk "+t.state]++; mu.Unlock() }()
				time.Sleep(time.Duration(r.IntN(2500)) * time.Millisecond)
			case kind < *inter:
				t.form, count = "inter", 1+r.IntN(2)
			case kind < *inter+8:
				t.form, count = "pipe", 2+r.IntN(2)
			case kind < *inter+12:
				t.form = "simple"
			}
			key := func() int {
				if r.IntN(8) == 0 {
					return r.IntN(50000)
				}
				return r.IntN(ph.hot)
			}
			var err error
			for range count {
				o := ph.ops[r.IntN(len(ph.ops))]
				name := o.name
				if r.IntN(100) < ph.gate {
					name += "_g"
				}
				if special {
					name = rares[r.IntN(len(rares))].name
				}
				if !prep[name] && err == nil {
					if _, err = c.Prepare(ctx, name, "SELECT "+name+"($1, $2, $3, $4)", nil); err == nil {
						prep[name] = true
					}
				}
				t.calls = append(t.calls, call{name: name, me: ids.Add(1), p: key(), u: key(), z: r.IntN(1000)})
			}
			if i%100 < *named && err == nil {
				k := t.calls[0].me
				switch r.IntN(10) {
				case 0:
					k = r.Int64N(k) + 1
				case 1:
					k -= r.Int64N(30)
				}
				t.name = fmt.Sprint("n", k%7, "-", k)
				_, err = c.Exec(ctx, "SET tidewater.next_name = '"+t.name+"'").ReadAll()
			}
			t.t0 = time.Since(began)
			one := func(k *call) error {
				res := c.ExecPrepared(ctx, k.name, k.args(), nil, nil).Read()
				if res.Err == nil {
					k.res = val(res.Rows[0][0])
				}
				return res.Err
			}
			if err == nil {
				switch t.form {
				case "one":
					err = one(&t.calls[0])
				case "simple":
					k := &t.calls[0]
					var rs []*pgconn.Result
					if rs, err = c.Exec(ctx, fmt.Sprintf("SELECT %s(%d, %d, %d, %d)", k.name, k.me, k.p, k.u, k.z)).ReadAll(); err == nil {
						k.res = val(rs[0].Rows[0][0])
					}
				case "pipe":
					var bt pgconn.Batch
					var rs []*pgconn.Result
					for _, k := range t.calls {
						bt.ExecPrepared(k.name, k.args(), nil, nil)
					}
					if rs, err = c.ExecBatch(ctx, &bt).ReadAll(); err == nil {
						for j := range t.calls {
							t.calls[j].res = val(rs[j].Rows[0][0])
						}
					}
				case "inter":
					_, err = c.Exec(ctx, "BEGIN").ReadAll()
					for j := range t.calls {
						if err == nil {
							err = one(&t.calls[j])
						}
					}
					if err == nil {
						_, err = c.Exec(ctx, "COMMIT").ReadAll()
					} else if !c.IsClosed() {
						c.Exec(ctx, "ROLLBACK").ReadAll()
					}
				}
			}
			t.t1, t.state = time.Since(began), "ok"
			if err != nil {
				var pe *pgconn.PgError
				e := "conn"
				t.state = "doubt"
				if errors.As(err, &pe) {
					e = pe.Code
					if e != "40003" {
						t.state = "fail " + e
					}
					if !strings.Contains("22003 23505 23514 23503 40001 40003 53000 57P03", e) {
						e += " " + t.calls[0].name + " " + pe.Message
					}
					if e == "53000" || e == "57P03" {
						time.Sleep(100 * time.Millisecond)
					}
				} else {
					c.Close(ctx)
				}
				mu.Lock()
				errs[e]++
				mu.Unlock()
			}
			mine = append(mine, t)
		}
		if c != nil {
			c.Close(bg)
		}
		mu.Lock()
		all = append(all, mine...)
		mu.Unlock()
	}
	for i := range *clients {
		wg.Add(1)
		go client(i, false)
	}
	if *rare {
		for j := range 3 {
			wg.Add(1)
			go client(*clients+j, true)
		}
	}
	if len(raws) > 0 {
		for range 2 {
			wg.Go(func() {
				for !stop.Load() {
					time.Sleep(time.Duration(rand.IntN(900)) * time.Millisecond)
					ctx, cancel := context.WithTimeout(bg, 20*time.Second)
					n := lab.Nodes[rand.IntN(len(lab.Nodes))]
					if c, err := pgconn.Connect(ctx, n.Sql); err == nil {
						me := ids.Add(1)
						s := fmt.Sprintf("%s; INSERT INTO rc VALUES (%d)", strings.ReplaceAll(raws[rand.IntN(len(raws))], "@Z", strconv.Itoa(rand.IntN(100))), me)
						t := &tx{node: n.Name, form: "raw", calls: []call{{me: me, raw: s}}, t0: time.Since(began), state: "ok"}
						_, err = c.Exec(ctx, s).ReadAll()
						t.t1 = time.Since(began)
						var pe *pgconn.PgError
						e := "raw ok"
						if errors.As(err, &pe) && pe.Code != "40003" {
							t.state = "fail"
							e = "raw " + pe.Code
							if pe.Code[:2] != "42" && pe.Code[:2] != "23" {
								e += s[:min(len(s), 30)]
							}
						} else if err != nil {
							t.state = "doubt"
							e = "raw doubt"
						}
						mu.Lock()
						errs[e]++
						all = append(all, t)
						mu.Unlock()
						c.Close(ctx)
					}
					cancel()
				}
			})
		}
	}
	if *ddl {
		wg.Go(func() {
			list := []string{"acct (tag, id)", "cnt (a)", "cnt (b)", "lines (o, qty)", "slot (kind, x)", "usr (v, grp)", "parent (x)", "child (pid, y)", "top (w, x)", "pt (v)"}
			has := map[int]bool{}
			for !stop.Load() {
				time.Sleep(time.Duration(rand.IntN(1200)) * time.Millisecond)
				ctx, cancel := context.WithTimeout(bg, 15*time.Second)
				if c, err := pgconn.Connect(ctx, lab.Nodes[rand.IntN(len(lab.Nodes))].Sql); err == nil {
					i := rand.IntN(len(list))
					s := fmt.Sprintf("CREATE INDEX IF NOT EXISTS x%d ON %s", i, list[i])
					if has[i] {
						s = fmt.Sprint("DROP INDEX IF EXISTS x", i)
					}
					if rand.IntN(4) == 0 {
						s = "REINDEX TABLE " + []string{"usr", "child", "parent", "q", "du"}[rand.IntN(5)]
					} else {
						has[i] = !has[i]
					}
					_, err = c.Exec(ctx, s).ReadAll()
					mu.Lock()
					errs[fmt.Sprintf("ddl %.60v", err)]++
					mu.Unlock()
					c.Close(ctx)
				}
				cancel()
			}
		})
	}
	labc := func(a ...string) {
		if out, err := exec.Command(*bin, append(append([]string{"lab"}, a...), "--dir", *dir)...).CombinedOutput(); err != nil {
			fmt.Println("lab", a, err, string(out))
		}
	}
	if *verify {
		wg.Go(func() {
			for !stop.Load() {
				time.Sleep(2 * time.Second)
				out, err := exec.Command(*bin, "verify", "--url", lab.Nodes[0].Http).CombinedOutput()
				if err != nil {
					fmt.Printf("verify %v %.600q\n", err, out)
				} else {
					mu.Lock()
					errs["verified"]++
					mu.Unlock()
				}
			}
		})
	}
	var flog []string
	if *faults != "" {
		wg.Go(func() {
			fs := strings.Split(*faults, ",")
			r := rand.New(rand.NewPCG(*seed, 3))
			for {
				time.Sleep(time.Duration(1500+r.IntN(3500)) * time.Millisecond)
				if stop.Load() {
					return
				}
				var a []float64
				for _, n := range lab.Nodes {
					a = append(a, metrics(n)["adjudicated_total"])
				}
				time.Sleep(150 * time.Millisecond)
				best, bn := -1.0, lab.Nodes[0]
				for i, n := range lab.Nodes {
					if d := metrics(n)["adjudicated_total"] - a[i]; d > best {
						best, bn = d, n
					}
				}
				if r.IntN(4) == 0 {
					bn = lab.Nodes[r.IntN(len(lab.Nodes))]
				}
				f, w := fs[r.IntN(len(fs))], time.Duration(100+r.IntN(2200))*time.Millisecond
				flog = append(flog, fmt.Sprintf("%.1f:%s:%s:%v", time.Since(began).Seconds(), f, bn.Name, w))
				switch f {
				case "pause":
					labc("pause", bn.Name)
					time.Sleep(w)
					labc("resume", bn.Name)
				case "kill":
					labc("kill", bn.Name)
					time.Sleep(w)
					labc("start", bn.Name)
				case "cut":
					labc("cut", bn.Name)
					time.Sleep(w)
					labc("heal")
				case "cutsite":
					labc("cut", bn.Site)
					time.Sleep(w)
					labc("heal")
				case "wipe":
					labc("kill", bn.Name)
					os.RemoveAll(bn.Data)
					labc("start", bn.Name)
					time.Sleep(8 * time.Second)
				case "clock":
					labc("clock", bn.Name, "--offset", fmt.Sprint(r.IntN(600)-300, "ms"))
					time.Sleep(w)
					labc("clock", bn.Name, "--offset", "0s")
				case "naps":
					for range 5 {
						x := lab.Nodes[r.IntN(len(lab.Nodes)*2/3)]
						labc("pause", x.Name)
						time.Sleep(time.Duration(50+r.IntN(700)) * time.Millisecond)
						labc("resume", x.Name)
						time.Sleep(time.Duration(r.IntN(300)) * time.Millisecond)
					}
				case "oneway":
					o := lab.Nodes[r.IntN(len(lab.Nodes))]
					if o.Name != bn.Name {
						labc("slow", bn.Name, o.Name, "--one-way", "--delay", "700ms")
					}
					time.Sleep(w + time.Second)
					labc("heal")
				case "slow":
					labc("slow", bn.Name, "--delay", "1s")
					time.Sleep(w + time.Second)
					labc("heal")
				}
			}
		})
	}
	for time.Since(began) < *dur {
		time.Sleep(time.Duration(1500+rng.IntN(2500)) * time.Millisecond)
		next()
	}
	stop.Store(true)
	wg.Wait()
	if *faults != "" {
		time.Sleep(4 * time.Second)
		fmt.Println("faults", flog)
	}
	tot := map[string]float64{}
	for _, n := range lab.Nodes {
		for k, v := range metrics(n) {
			if regexp.MustCompile(`^(adjudicated_|.*stretch|.*spoil|.*parallel|reruns_t|commut|.*calls_total|row_table_(evic|inher|drop|miss|filt)|.*cached_ranges|.*absent|epoch$|wounds)`).MatchString(k) {
				tot[k] += v
			}
		}
	}
	fmt.Printf("txs %d %v\n%.0f\n", len(all), errs, mapv(tot))
	by := map[int64]*tx{}
	for _, t := range all {
		for _, k := range t.calls {
			by[k.me] = t
		}
	}
	var order []*tx
	after := "0"
	bad := 0
	report := func(f string, a ...any) {
		if bad++; bad <= 8 {
			fmt.Printf("BAD "+f+"\n", a...)
		}
	}
	tw, err = pgconn.Connect(bg, lab.Nodes[0].Sql)
	must(err)
	for tries := 0; ; {
		rs, err := tw.Exec(bg, "SELECT commit_ts, CASE WHEN table_name = 'rc' THEN key->>'id' END FROM tidewater.changes("+after+", 5000)").ReadAll()
		if err != nil {
			if tries++; tries > 10 {
				must(err)
			}
			time.Sleep(time.Second)
			continue
		}
		rows := rs[0].Rows
		if len(rows) == 0 {
			break
		}
		for _, r := range rows {
			after = string(r[0])
			if r[1] == nil {
				continue
			}
			id, _ := strconv.ParseInt(string(r[1]), 10, 64)
			t := by[id]
			if t == nil {
				report("unknown receipt %d", id)
				continue
			}
			if t.seen++; t.seen == 1 {
				t.ts = after
				order = append(order, t)
			} else if t.ts != after {
				report("twice/torn %+v", *t)
			}
		}
	}
	for _, t := range all {
		if t.state == "ok" && t.seen != len(t.calls) || strings.HasPrefix(t.state, "fail") && t.seen > 0 {
			report("fate %+v", *t)
		}
	}
	names := map[string]*tx{}
	for _, t := range order {
		if t.name != "" {
			if o := names[t.name]; o != nil {
				report("name twice %+v %+v", *o, *t)
			}
			names[t.name] = t
		}
	}
	{
		var e []float64
		for _, t := range all {
			if t.state == "ok" {
				e = append(e, t.t1.Seconds())
			}
		}
		sort.Float64s(e)
		for i := 1; i < len(e); i++ {
			if e[i]-e[i-1] > 2 && e[i] < dur.Seconds() {
				fmt.Printf("GAP %.1f-%.1f\n", e[i-1], e[i])
			}
		}
	}
	var latest time.Duration
	for _, t := range order {
		if latest = max(latest, t.t0); t.state == "ok" && t.t1 < latest {
			report("real time %+v", *t)
		}
	}
	if *rr {
		for _, s := range []string{"SELECT sum(bal) - 5000000 FROM acct", "SELECT count(*) FROM acct WHERE bal + 0 < 0", "SELECT count(*) FROM cnt WHERE s + 0 > lim", "SELECT count(*) - count(DISTINCT email || '') FROM usr", "SELECT count(*) - count(DISTINCT grp + 0) FROM usr WHERE v + 0 = 0",
			"SELECT count(*) - count(DISTINCT pos + 0) FROM du", "SELECT count(*) - count(DISTINCT code + 0) FROM parent", "SELECT count(*) FROM child WHERE pid + 0 NOT IN (SELECT id FROM parent)", "SELECT count(*) FROM kid WHERE code + 0 NOT IN (SELECT code + 0 FROM parent)",
			"SELECT (SELECT count(*) FROM usr WHERE grp >= 0) - (SELECT count(*) FROM usr WHERE grp + 0 >= 0)", "SELECT (SELECT count(*) FROM usr WHERE email >= 'e') - (SELECT count(v) FROM usr)", "SELECT (SELECT count(*) FROM child WHERE pid >= 0) - (SELECT count(y) FROM child)"} {
			if v := val(q(tw, s)[0][0]); v != "0" {
				report("%s: %s", s, v)
			}
		}
		gates := 0
		for _, t := range order {
			for _, k := range t.calls {
				if strings.HasSuffix(k.name, "_g") {
					gates++
				}
			}
		}
		if v := val(q(tw, "SELECT sum(n) FROM gate")[0][0]); v != fmt.Sprint(gates) {
			report("gates %s %d", v, gates)
		}
		fmt.Println("VERDICT commits", len(order), "bad", bad)
		return
	}
	t0 := time.Now()
	prep := map[string]bool{}
	seqre := regexp.MustCompile(`<(\d+)>`)
	seqs := map[string]*tx{}
	for _, t := range all {
		for _, k := range t.calls {
			if m := seqre.FindString(k.res); m != "" {
				if o := seqs[m]; o != nil {
					report("sequence repeats %+v %+v", *t, *o)
				}
				seqs[m] = t
			}
		}
	}
	slow := 0
	for _, t := range all {
		if t.form != "inter" && (t.state == "fail 40001" || t.t1-t.t0 > 11*time.Second) {
			if slow++; slow < 4 {
				fmt.Printf("ODD %+v\n", *t)
			}
		}
	}
	for i, step := 0, 0; i < len(order) && bad < 8; i += step {
		if order[i].form == "raw" {
			step = 1
			if _, err := pc.Exec(bg, order[i].calls[0].raw).ReadAll(); err != nil {
				report("pg fails raw %v %+v", err, *order[i])
				bad += 8
			}
			continue
		}
		for step = 0; step < 40 && i+step < len(order) && order[i+step].form != "raw"; step++ {
		}
		var bt pgconn.Batch
		var ks []*call
		var ts []*tx
		for _, t := range order[i : i+step] {
			for j := range t.calls {
				k := &t.calls[j]
				if !prep[k.name] {
					_, err := pc.Prepare(bg, k.name, "SELECT "+k.name+"($1, $2, $3, $4)", nil)
					must(err)
					prep[k.name] = true
				}
				bt.ExecPrepared(k.name, k.args(), nil, nil)
				ks, ts = append(ks, k), append(ts, t)
			}
		}
		rs, err := pc.ExecBatch(bg, &bt).ReadAll()
		done := 0
		for j, r := range rs {
			if r.Err == nil && len(r.Rows) > 0 {
				done++
				if ts[j].state == "ok" && val(r.Rows[0][0]) != ks[j].res && seqre.ReplaceAllString(val(r.Rows[0][0]), "") != seqre.ReplaceAllString(ks[j].res, "") {
					report("answer: pg %q, got %+v in %+v", val(r.Rows[0][0]), *ks[j], *ts[j])
				}
			}
		}
		if err != nil {
			report("pg fails %v: %+v", err, *ts[min(done, len(ts)-1)])
			bad += 8
		}
	}
	if bad == 0 {
		for _, t := range tables {
			if t == "rc" {
				continue
			}
			get := func(c *pgconn.PgConn) (l []string) {
				for _, r := range q(c, "SELECT t::text FROM "+t+" t") {
					l = append(l, string(r[0]))
				}
				sort.Strings(l)
				return
			}
			a, b := get(tw), get(pc)
			for i := range max(len(a), len(b)) {
				if i >= len(a) || i >= len(b) || a[i] != b[i] {
					report("table %s differs: %d %d %.200v %.200v", t, len(a), len(b), a[min(i, len(a)):min(i+1, len(a))], b[min(i, len(b)):min(i+1, len(b))])
					break
				}
			}
		}
	}
	if bad > 0 {
		f, _ := os.Create(*dir + ".order")
		for _, t := range order {
			fmt.Fprintf(f, "%+v\n", *t)
		}
		f.Close()
	}
	fmt.Println("VERDICT commits", len(order), "bad", bad, "replay", time.Since(t0).Round(time.Second))
}

type mapv map[string]float64

func (m mapv) Format(f fmt.State, _ rune) {
	var l []string
	for k, v := range m {
		l = append(l, fmt.Sprintf("%s=%.0f", strings.TrimSuffix(k, "_total"), v))
	}
	sort.Strings(l)
	fmt.Fprint(f, strings.Join(l, " "))
}
