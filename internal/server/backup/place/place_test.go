package place

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newKey(t *testing.T) (secret, public Key) {
	path := filepath.Join(t.TempDir(), "key")
	text, err := NewKeyFile(path)
	must(t, errors.Join(err, os.WriteFile(path+".pub", []byte(text), 0o600)))
	if _, err := NewKeyFile(path); err == nil {
		t.Fatal("a key was replaced")
	}
	secret, err = ReadKeyFile(path)
	must(t, err)
	public, err = ReadKeyFile(path + ".pub")
	must(t, err)
	return secret, public
}

func TestOnlyAWholeFileAndItsKeyDecrypt(t *testing.T) {
	secret, public := newKey(t)
	other, _ := newKey(t)
	content := bytes.Repeat([]byte("balance "), 10_000)
	var stored bytes.Buffer
	file, err := Access{Stdout: &stored, Key: public}.File(Pipe)
	must(t, errors.Join(err, file.Write(t.Context(), content)))
	read := func(key Key, stored []byte) (got []byte, err error) {
		file, err := Access{Stdin: bytes.NewReader(stored), Key: key}.File(Pipe)
		must(t, err)
		err = file.Read(t.Context(), func(r io.Reader) error { got, err = io.ReadAll(r); return err })
		return got, err
	}
	whole := stored.Bytes()
	if got, err := read(secret, whole); err != nil || !bytes.Equal(got, content) || bytes.Contains(whole, []byte("balance")) {
		t.Errorf("it shows its content, or gave %d bytes and %v", len(got), err)
	}
	for says, key := range map[string]Key{"another key": other, "secret key": public, "--key-file": {}} {
		if _, err := read(key, whole); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, and want %q", err, says)
		}
	}
	for at := 30; at < len(whole); at += 997 {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 1
		for _, stored := range [][]byte{damaged, whole[:at]} {
			if _, err := read(secret, stored); err == nil {
				t.Errorf("harm at byte %d went unseen", at)
			}
		}
	}
}

func TestAFileIsWholeOrAbsentAndIsNeverReplaced(t *testing.T) {
	folder, err := Access{}.Folder(filepath.Join(t.TempDir(), "new"))
	must(t, err)
	file := folder.File("backup")
	err = file.Stream(t.Context(), func(w io.Writer) error {
		_, err := w.Write([]byte("half"))
		return errors.Join(err, io.EOF)
	})
	if names, _ := folder.List(t.Context()); !errors.Is(err, io.EOF) || len(names) > 0 {
		t.Errorf("a writer that failed gave %v, and left %q", err, names)
	}
	err = file.Stream(t.Context(), func(w io.Writer) error {
		_, err := w.Write([]byte("slow"))
		return errors.Join(err, file.Write(t.Context(), []byte("quick")))
	})
	if kept, _ := os.ReadFile(file.String()); !errors.Is(err, fs.ErrExist) || string(kept) != "quick" {
		t.Errorf("the slower of two writers got %v, and the file has %q", err, kept)
	}
}

// None of these gets as far as a client.
func TestS3HasNoDefaults(t *testing.T) {
	for says, s3 := range map[string]S3{"AWS_ENDPOINT_URL": {KeyID: "id", Secret: "secret"}, "AWS_ACCESS_KEY_ID": {Endpoint: "http://127.0.0.1"}} {
		if _, err := (Access{S3: s3}).File("s3://vault/backup"); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, and want %q", err, says)
		}
	}
}

func TestLargeDraftLeavesMemory(t *testing.T) {
	folder, err := Access{Scratch: t.TempDir()}.Folder(t.TempDir())
	must(t, err)
	content := bytes.Repeat([]byte("0123456"), draftMemory/6)
	draft, err := folder.Draft(func(w io.Writer) error {
		_, err := io.Copy(w, io.LimitReader(bytes.NewReader(content), int64(len(content))))
		return err
	})
	must(t, err)
	defer draft.Discard()
	must(t, folder.File("large").Store(t.Context(), draft))
	if got, err := readAll(t.Context(), folder.File("large")); err != nil || !bytes.Equal(got, content) || len(draft.head) > draftMemory {
		t.Errorf("%d of %d bytes came back, with %v, and %d were in memory", len(got), len(content), err, len(draft.head))
	}
}

func TestNoFileIsReplacedOnADiskWithoutLinks(t *testing.T) {
	from, to := filepath.Join(t.TempDir(), "partial"), filepath.Join(t.TempDir(), "backup")
	must(t, errors.Join(os.WriteFile(from, []byte("first"), 0o600), renameIfFree(from, to), os.WriteFile(from, []byte("second"), 0o600)))
	err := renameIfFree(from, to)
	if kept, _ := os.ReadFile(to); !errors.Is(err, fs.ErrExist) || string(kept) != "first" {
		t.Errorf("the second got %v, and the file has %q", err, kept)
	}
}

func TestNameCountsOnlyOnceItsFolderIsSynced(t *testing.T) {
	folder, err := Access{}.Folder(t.TempDir())
	must(t, err)
	working, failure := syncFolder, errors.New("input/output error")
	defer func() { syncFolder = working }()
	must(t, folder.File("old").Write(t.Context(), nil))
	syncFolder = func(string) error { return failure }
	for _, name := range []string{"old", "new", "new"} {
		if err := folder.File(name).Write(t.Context(), nil); !errors.Is(err, failure) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	syncFolder = working
	must(t, folder.File("new").Write(t.Context(), nil))
}
