package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/status"
)

func operate(t *testing.T, l *lab.Lab, n lab.Node) *admin.Client {
	client, err := l.Admin(n)
	check(t, err)
	return client
}

// says runs a command in the lab's folder, which must succeed or fail as told, and print want.
func says(t *testing.T, l *lab.Lab, succeeds bool, want, command string) string {
	t.Helper()
	out, err := tidewater(t, l.Dir(), strings.Fields(command)...)
	if (err == nil) != succeeds || !strings.Contains(out, want) {
		t.Fatalf("tidewater %s ended with %v, and should say %q:\n%s", command, err, want, out)
	}
	return out
}

// underLoad runs work while Ferrolink's traffic does, all of which must succeed and pass the audit.
func underLoad(t *testing.T, l *lab.Lab, targets workload.Targets, work func()) {
	underTraffic(t, workload.RTTOf(l.RTT), func() workload.Targets { return targets }, work)
}

// toldToMove is what a client may meet at a node that stops in order. It means that nothing was committed.
var toldToMove = []string{"57P01"}

// underTraffic is underLoad, but a request may meet the retried errors before it succeeds, and the work may change the targets.
func underTraffic(t *testing.T, rtt workload.RTT, targets func() workload.Targets, work func(), retried ...string) {
	interrupt, started, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var record *workload.Record
	go func() {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var err error
		record, err = workload.Run(ctx, workload.RunOptions{
			Plan: workload.Plan{Workload: workload.Peak, Rate: 200, RTT: rtt}, Targets: targets(),
			OnSecond: func(s workload.Second) {
				if s.At == 2 {
					close(started)
				}
				select {
				case <-interrupt:
					stop()
				default:
				}
			},
		})
		ended <- err
	}()
	select {
	case <-started:
	case err := <-ended:
		t.Fatal(err)
	}
	work()
	close(interrupt)
	check(t, <-ended)
	_, err := workload.Audit(t.Context(), workload.AuditOptions{Targets: targets(), Records: []*workload.Record{record}})
	check(t, err)
	result, err := workload.Summarize(record)
	check(t, err)
	for _, code := range retried {
		delete(result.Errors, code)
	}
	if result.Success < 1 || len(result.Errors) > 0 {
		t.Fatalf("%v of the requests succeeded; errors: %v", result.Success, result.Errors)
	}
}

func TestMembersChangeUnderLoad(t *testing.T) {
	l := labtest.Up(t, labtest.Options(2))
	loadFerrolink(t, l)
	var staying workload.Targets
	for _, site := range lab.Sites {
		check(t, staying.Add(site, l.Select(site + "-2")[0].SQL))
	}
	url := " --url " + l.Select("west-2")[0].HTTP
	central := l.Select("central-1")[0]

	underLoad(t, l, staying, func() {
		says(t, l, false, "has no member north-1", "member drain north-1"+url)
		says(t, l, true, "is drained", "member drain central-1"+url)
		if _, err := central.Get(t.Context(), "/readyz"); err == nil || !strings.Contains(err.Error(), "draining") {
			t.Fatalf("/readyz of a drained node gave %v", err)
		}
		says(t, l, false, "site central has no other node", "member remove central-2"+url)
		says(t, l, true, "has been removed", "member remove central-1"+url)
		says(t, l, true, "central-1 has been removed from the cluster", "status --url "+central.HTTP)

		t.Log("a node with an empty disk joins")
		check(t, errors.Join(l.Kill(central.Name), os.RemoveAll(central.Data), l.Start(central.Name)))
		says(t, l, true, "serves, and stores 256 buckets", "member add central-1 --cluster cluster.toml"+url)

		t.Log("it takes over all of its site, and a dead node is removed")
		says(t, l, true, "is drained", "member drain central-2"+url)
		check(t, l.Kill("east-1"))
		says(t, l, true, "has been removed", "member remove east-1"+url)
	})

	t.Log("the rows that it copied are all there, with no other node to borrow from")
	const total = "SELECT count(*), sum(balance) FROM cards"
	want := connect(t, l, "west").must(total)
	c := connect(t, l, central.Name)
	c.must("SET tidewater.max_staleness = '1h'")
	c.expect(want, total)
	check(t, l.Cut(central.Name, lab.Others))
	c.expect(want, total)

	t.Log("a node that is cut off gives its status over SQL")
	eventually(t, "it knows that it is cut off", func() bool {
		var report status.Report
		check(t, json.Unmarshal([]byte(says(t, l, true, "", "status --json --url "+central.SQL)), &report))
		return report.Health == status.Unavailable && report.Member("central-1").State == status.CutOff && report.Member("east-1") == nil
	})
	says(t, l, false, "reaches no other site", "member drain west-1 --url "+central.HTTP)
}

func TestBackupUnderLoadRestores(t *testing.T) {
	source := labtest.Up(t, labtest.Options(2))
	loadFerrolink(t, source)
	c := connect(t, source, "east")
	c.must(`CREATE TABLE notes (note text, tag int); CREATE UNIQUE INDEX by_tag ON notes (tag); CREATE TABLE bare (id int PRIMARY KEY);
		CREATE ROLE watch LOGIN PASSWORD 'secret'; GRANT EXECUTE ON FUNCTION tidewater.status TO watch`)
	c.must("SET tidewater.next_name = 'before'")
	c.must("INSERT INTO notes VALUES ('one', 1), ('two', 2); INSERT INTO bare VALUES (7)")
	c.must("CREATE DATABASE other")
	c.must("ALTER DATABASE other SET search_path = app")
	c.must("CREATE TEMP TABLE scratch (id serial); CREATE TEMP VIEW over AS SELECT * FROM scratch")
	connectTo(t, source, "west", "other").must("CREATE SCHEMA app; CREATE TABLE notes AS SELECT 'elsewhere' AS note; COMMENT ON TABLE notes IS 'kept'")
	path := filepath.Join(t.TempDir(), "whole")
	underLoad(t, source, targets(t, source), func() {
		// At this rate it takes seconds, so a copy that was not at one timestamp would fail the audit.
		says(t, source, true, "100%", "backup "+path+" --rate 4000 --url "+source.Nodes[0].HTTP)
	})
	says(t, source, false, "never replaces a file", "backup "+path+" --url "+source.Nodes[0].HTTP)
	says(t, source, false, "not empty", "restore "+path+" --url "+source.Nodes[0].HTTP)
	check(t, source.Down())

	o := labtest.Options(1)
	o.Secure = true
	l := labtest.Up(t, o)
	whole, err := os.ReadFile(path)
	check(t, errors.Join(err, os.WriteFile(path+".cut", whole[:len(whole)-1], 0o600), os.WriteFile(path+".password", []byte(l.Password), 0o600)))
	url := " --ca " + l.Authority + " --url " + l.Nodes[2].HTTP
	says(t, l, false, "--password-file", "restore "+path+url)
	url += " --password-file " + path + ".password"
	says(t, l, false, "nothing was changed", "restore "+path+".cut"+url)
	says(t, l, true, "loaded", "restore "+path+url)

	report, err := workload.Audit(t.Context(), workload.AuditOptions{Targets: targets(t, l)})
	check(t, err)
	if report.Entries < 100 {
		t.Fatalf("the backup has too little of the traffic: %v", report)
	}
	c = connect(t, l, "central")
	c.expect("two", "SELECT note FROM notes WHERE tag = 2")
	c.expect("ERROR 23505", "INSERT INTO notes VALUES ('again', 1)")
	c.expect("7", "SELECT id FROM bare")
	c.expect("0", "SELECT count(*) FROM pg_class WHERE relpersistence = 't'")
	connectTo(t, l, "east", "other").expect("elsewhere|kept", "SELECT note, obj_description('app.notes'::regclass) FROM notes")
	c.expect("t", "SELECT committed FROM tidewater.outcome('before')")
	c.expect("0", "CREATE TABLE later (id int PRIMARY KEY); SELECT count(*) FROM later")
	audit(t, l, runFerrolink(t, l, time.Second, nil))

	t.Log("the roles came along, and one that may watch may not take a backup")
	watch, err := admin.NewClient(admin.Target{URL: strings.Replace(l.Nodes[0].HTTP, "//", "//watch:secret@", 1), Authority: l.Authority})
	check(t, err)
	_, err = watch.Status(t.Context())
	check(t, err)
	for path, method := range map[string]string{"/backup?rate=1": "GET", "/restore/0/begin": "POST", "/members": "POST",
		"/archive": "GET", "/marks/backup": "POST", "/restore/table/0/begin": "POST"} {
		_, err := watch.Do(t.Context(), method, path, nil)
		if refusal, ok := errors.AsType[*admin.Refusal](err); !ok || refusal.Code != http.StatusForbidden {
			t.Errorf("%s gave %v to a role that may only watch", path, err)
		}
	}
	connect(t, l, l.Nodes[0].Name).must("ALTER ROLE watch SUPERUSER")
	says(t, l, true, "100%", "backup "+path+".next --ca "+l.Authority+" --url "+strings.Replace(l.Nodes[0].HTTP, "//", "//watch:secret@", 1))
}
