package config

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const good = `
name = "fares"
repair_after = "1m"

[[node]]
name = "e"
site = "east"
peer = "10.0.0.1:7000"
sql = "0.0.0.0:5432"
http = "10.0.0.1:8080"

[[node]]
name = "c"
site = "central"
peer = "10.0.0.2:7000"
sql = "0.0.0.0:5432"
http = "10.0.0.2:8080"

[[node]]
name = "w"
site = "west"
peer = "[fd00::3]:7000"
sql = "w.example:5432"
http = "w.example:8080"
`

func TestFileOverridesDefaultsAndSurvivesSaving(t *testing.T) {
	c, err := Parse(good)
	if err != nil {
		t.Fatal(err)
	}
	if c.RepairAfter != time.Minute || c.HistoryAge != Defaults().HistoryAge || len(c.Nodes) != 3 {
		t.Fatalf("parsed %+v", c)
	}
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again, c) {
		t.Fatalf("saved %+v, loaded %+v, %v", c, again, err)
	}
}

func TestTheExampleShowsTheDefaults(t *testing.T) {
	c, err := Load("../../../deploy/cluster.toml")
	if c.Name, c.Nodes = "", nil; err != nil || !reflect.DeepEqual(c, Defaults()) {
		t.Fatalf("got %+v, %v", c, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`name = "fares"`, `name = fares`, "line 2"},
		{`name = "fares"`, ``, "the cluster's name is missing"},
		{`repair_after`, `repair_afetr`, `no setting "repair_afetr"`},
		{`"1m"`, `60`, "repair_after is 60ns"},
		{`"1m"`, `"soon"`, "repair_after"},
		{`repair_after = "1m"`, `placement = "west"`, `placement is "west"`},
		{`repair_after = "1m"`, `cache_mib = -1`, "cache_mib is -1"},
		{`name = "c"`, `name = "e"`, "two nodes are called e"},
		{`name = "c"`, `name = "../c"`, `is "../c"`},
		{`name = "c"`, ``, "the name of [[node]] number 2 is missing"},
		{`"central"`, `"east"`, "these nodes are in 2"},
		{`"10.0.0.2:7000"`, `"10.0.0.2"`, "the peer address of node c is \"10.0.0.2\"; give host:port"},
		{`"10.0.0.2:7000"`, `"10.0.0.2:70000"`, "port from 1 to 65535"},
		{`"10.0.0.2:7000"`, `":7000"`, "a host that the other nodes can dial"},
		{`"10.0.0.2:7000"`, `"10.0.0.1:8080"`, "and so is the http address of node e"},
	} {
		_, err := Parse(strings.Replace(good, c.old, c.new, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s for %s: got %v, want %q", c.new, c.old, err, c.want)
		}
	}
}
