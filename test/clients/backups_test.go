//go:build clients

// The tag clients is explained in main_test.go.

package clients

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater/internal/base/ports"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/backup/place"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startS3 starts SeaweedFS on loopback, with a bucket called vault.
func startS3(t *testing.T) place.S3 {
	dir, s3 := t.TempDir(), place.S3{KeyID: "tester", Secret: "not-a-secret"}
	config := fmt.Sprintf(`{"identities": [{"name": "tester", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]},
		{"name": "writer", "actions": ["Write"], "credentials": [{"accessKey": "writer", "secretKey": %[2]q}]}]}`, s3.KeyID, s3.Secret)
	must(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600))
	weed := exec.CommandContext(t.Context(), "weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=30", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	reserved, err := ports.Reserve(dir, len(flags))
	must(t, err)
	for i, flag := range flags {
		_, port, _ := net.SplitHostPort(reserved[i])
		weed.Args = append(weed.Args, "-"+flag+"="+port)
	}
	var log strings.Builder
	weed.Dir, weed.Env, weed.Stdout, weed.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, &log, &log
	must(t, weed.Start())
	t.Cleanup(func() {
		if _ = weed.Wait(); t.Failed() {
			t.Log(log.String())
		}
	})
	address := reserved[0]
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3.KeyID, s3.Secret, ""), MaxRetries: 1})
	must(t, err)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := client.MakeBucket(t.Context(), "vault", minio.MakeBucketOptions{}); err == nil || time.Since(began) > 2*time.Minute {
			must(t, err)
			s3.Endpoint = "http://" + address
			return s3
		}
	}
}

func TestBackupRunbook(t *testing.T) {
	s3 := startS3(t)
	t.Run("in a folder", func(t *testing.T) { followBackupRunbook(t, "VAULT="+t.TempDir()) })
	t.Run("in S3", func(t *testing.T) {
		followBackupRunbook(t, "VAULT=s3://vault/tidewater", "AWS_ENDPOINT_URL="+s3.Endpoint, "AWS_ACCESS_KEY_ID="+s3.KeyID, "AWS_SECRET_ACCESS_KEY="+s3.Secret)
	})
	t.Run("an object is whole or absent", func(t *testing.T) { testObjects(t, s3) })
	writer := s3
	writer.KeyID = "writer"
	t.Run("no file is replaced", func(t *testing.T) { testNothingIsReplaced(t, s3, s3, t.TempDir()) })
	t.Run("no object is replaced", func(t *testing.T) { testNothingIsReplaced(t, s3, s3, "s3://vault/seen") })
	t.Run("nor by who may only write", func(t *testing.T) { testNothingIsReplaced(t, writer, s3, "s3://vault/unseen") })
}

// testNothingIsReplaced has a file written while a slower one of its name is under way, whole or in parts, and a third afterwards.
func testNothingIsReplaced(t *testing.T, writer, reader place.S3, address string) {
	written, err := place.Access{S3: writer}.Folder(address)
	must(t, err)
	read, err := place.Access{S3: reader}.Folder(address)
	must(t, err)
	for name, size := range map[string]int{"large": 20 << 20, "small": 100} {
		file, content := written.File(name), make([]byte, size)
		slower := file.Stream(t.Context(), func(w io.Writer) error {
			_, err := w.Write(content)
			must(t, errors.Join(err, file.Write(t.Context(), []byte("quick"))))
			return nil
		})
		if later := file.Write(t.Context(), content); !errors.Is(slower, fs.ErrExist) || !errors.Is(later, fs.ErrExist) {
			t.Errorf("%s: the slower writer got %v, and the later one %v", name, slower, later)
		}
		must(t, read.File(name).Read(t.Context(), func(r io.Reader) error {
			kept, err := io.ReadAll(r)
			if string(kept) != "quick" {
				t.Errorf("%s was replaced by %d bytes", name, len(kept))
			}
			return err
		}))
	}
	if names, err := read.ListAfter(t.Context(), "m"); err != nil || !slices.Equal(names, []string{"small"}) {
		t.Errorf("the names after m are %q, with %v", names, err)
	}
}

// followBackupRunbook runs the page's commands in one shell.
func followBackupRunbook(t *testing.T, variables ...string) {
	old, fresh := labtest.Up(t, labtest.Options(1)).Nodes, labtest.Up(t, labtest.Options(1)).Nodes[0]
	shell := labtest.Shell{Dir: t.TempDir(), Env: append(variables,
		"NODE=--url "+old[0].HTTP, "SPARE=--url "+old[2].HTTP, "SQL="+old[0].SQL, "NEW=--url "+fresh.HTTP, "NEW_SQL="+fresh.SQL)}
	shell.Run(t, strings.Join(labtest.ReadPage(t, "../../docs/backups.md").Blocks(), ""))
}

func testObjects(t *testing.T, s3 place.S3) {
	folder, err := place.Access{S3: s3}.Folder("s3://vault/objects")
	must(t, err)
	content := []byte(strings.Repeat("more than one part ", 4<<20))
	stream := func(file place.File, end error) error {
		return file.Stream(t.Context(), func(w io.Writer) error { _, err := w.Write(content); return errors.Join(err, end) })
	}
	must(t, stream(folder.File("whole"), nil))
	if err := stream(folder.File("cut"), io.ErrUnexpectedEOF); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a backup that was cut gave %v", err)
	}
	if err := stream(folder.File("whole"), nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second file of one name gave %v", err)
	}
	if names, err := folder.List(t.Context()); err != nil || !slices.Equal(names, []string{"whole"}) {
		t.Errorf("the folder has %q, and %v", names, err)
	}
	must(t, folder.File("whole").Read(t.Context(), func(r io.Reader) error {
		got, err := io.ReadAll(r)
		if !slices.Equal(got, content) {
			t.Errorf("%d bytes came back, which are not the %d that were stored", len(got), len(content))
		}
		return err
	}))
	s3.Secret = "wrong"
	file, err := place.Access{S3: s3}.File("s3://vault/objects/stranger")
	must(t, err)
	if err := stream(file, nil); err == nil || !strings.Contains(err.Error(), "s3://vault/objects/stranger cannot be written") {
		t.Errorf("a wrong secret gave %v", err)
	}
}

func TestRetentionRecipe(t *testing.T) {
	shell := labtest.Shell{Dir: t.TempDir(), Env: []string{"SQL=" + labtest.Up(t, labtest.Options(1)).Nodes[0].SQL}}
	shell.Run(t, strings.Join(labtest.ReadPage(t, "../../docs/capacity.md").Blocks(), "")+`
		psql $SQL -c "INSERT INTO journeys VALUES (1, $((WEEK - 8 << 48)), 0), (1, $((WEEK + 2 << 48)), 0)"
		psql $SQL -c "INSERT INTO journeys VALUES (1, $((WEEK - 9 << 48)), 0)" || true
		# prints: no partition of relation
`+lateRepeat("DEFAULT")+lateRepeat("FOR VALUES FROM (MINVALUE) TO ($((WEEK - 8 << 48)))")+
		lateRepeat("FOR VALUES FROM ($((WEEK - 9 << 48))) TO ($((WEEK - 8 << 48)))"))
}

// lateRepeat repeats the last request of the dropped week, beside a partition that would take it.
func lateRepeat(bound string) string {
	return `
		psql $SQL -c "CREATE TABLE taker PARTITION OF journeys ` + bound + `"
		charge $(((WEEK - 8 << 48) - 1)) || true
		# prints: violates check constraint "retained"
		psql $SQL -c "DROP TABLE taker"
`
}
