package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests have storage that misbehaves. Those in test/clients have a real server.

// object returns a file whose requests go to serve, or are answered as by an empty bucket if that returns false.
func object(t *testing.T, p patience, serve func(http.ResponseWriter, *http.Request) bool) File {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"0"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if path.Base(r.URL.Path) == probeName && refuse(w, r, http.StatusPreconditionFailed, "PreconditionFailed") || serve(w, r) {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		switch {
		case r.Method == http.MethodHead:
			w.WriteHeader(http.StatusNotFound)
		case r.URL.Query().Has("uploads"):
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case r.Method == http.MethodPost:
			fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>vault</Bucket></CompleteMultipartUploadResult>")
		}
	}))
	t.Cleanup(server.Close)
	file, err := Access{S3: S3{Endpoint: server.URL, Region: "here", KeyID: "id", Secret: "secret", patience: p}}.File("s3://vault/backup")
	must(t, err)
	return file
}

func refuse(w http.ResponseWriter, r *http.Request, status int, code string) bool {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	return true
}

func readAll(ctx context.Context, file File) (got []byte, err error) {
	err = file.Read(ctx, func(r io.Reader) error { got, err = io.ReadAll(r); return err })
	return got, err
}

func TestStalledStorageEndsATransfer(t *testing.T) {
	file := object(t, patience{50 * time.Millisecond, 100 * time.Millisecond}, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
			w.Header().Set("Content-Length", "1000000")
			_, _ = w.Write(make([]byte, 100_000))
		}
		if r.Method != http.MethodHead {
			<-t.Context().Done()
		}
		return false
	})
	_, reading := readAll(t.Context(), file)
	for _, err := range []error{reading, file.Write(t.Context(), []byte("rows"))} {
		if !strings.Contains(fmt.Sprint(err), "silent") {
			t.Errorf("got %v", err)
		}
	}
}

// narrowLink takes a byte a second.
type narrowLink struct{}

func (narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	for r.Context().Err() == nil {
		if _, err := r.Body.Read(make([]byte, 1)); err != nil {
			return &http.Response{Body: http.NoBody}, nil
		}
		time.Sleep(time.Second)
	}
	return nil, context.Cause(r.Context())
}

func TestSlowUploadHasNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, err := watchful{narrowLink{}, usualPatience.silence}.RoundTrip(httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, 3600))))
		must(t, err)
		must(t, answer.Body.Close())
	})
}

func TestBrokenDownloadGoesOn(t *testing.T) {
	content := bytes.Repeat([]byte("0123456"), 50_000)
	file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
		from := 0
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from)
		w.Header().Set("Content-Length", fmt.Sprint(len(content)-from))
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, len(content)-1, len(content)))
		_, _ = w.Write(content[from:min(from+100_000, len(content))])
		return true
	})
	if got, err := readAll(t.Context(), file); err != nil || !bytes.Equal(got, content) {
		t.Errorf("got %d of %d bytes, and %v", len(got), len(content), err)
	}
}

func TestUploadKnowsItsOwnObjectAfterALostAnswer(t *testing.T) {
	var token atomic.Pointer[string]
	file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
		switch stored := token.Load(); {
		case r.Method == http.MethodPut && stored == nil:
			token.Store(new(r.Header.Get(tokenHeader)))
			return refuse(w, r, http.StatusBadGateway, "BadGateway")
		case r.Method == http.MethodPut:
			return refuse(w, r, http.StatusPreconditionFailed, "PreconditionFailed")
		case stored != nil:
			w.Header().Set(tokenHeader, *stored)
			return true
		}
		return false
	})
	must(t, file.Write(t.Context(), []byte("rows")))
	if err := file.Write(t.Context(), []byte("others")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second upload gave %v", err)
	}
}

func TestCancelledUploadRemovesItsParts(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var aborted atomic.Bool
	file := object(t, usualPatience, func(_ http.ResponseWriter, r *http.Request) bool {
		switch r.Method {
		case http.MethodPut:
			cancel()
		case http.MethodDelete:
			aborted.Store(true)
		}
		return false
	})
	if err := file.Write(ctx, make([]byte, wholeBytes+1)); err == nil || !aborted.Load() {
		t.Errorf("it gave %v, and aborted is %v", err, aborted.Load())
	}
}

func TestExpiredCredentialsAreNamed(t *testing.T) {
	file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
		return refuse(w, r, http.StatusBadRequest, "ExpiredToken")
	})
	if err := file.Write(t.Context(), []byte("rows")); !errors.Is(err, ErrExpired) {
		t.Errorf("got %v", err)
	}
}

func TestUploadThatMayNotLookReplacesNothing(t *testing.T) {
	file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
		names := r.Method == http.MethodPut && r.URL.RawQuery == "" || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
		if names && r.Header.Get("If-None-Match") == "*" {
			return refuse(w, r, http.StatusPreconditionFailed, "PreconditionFailed")
		}
		return r.Method == http.MethodHead && refuse(w, r, http.StatusForbidden, "AccessDenied")
	})
	for _, size := range []int{1, wholeBytes + 1} {
		if err := file.Write(t.Context(), make([]byte, size)); !errors.Is(err, fs.ErrExist) {
			t.Errorf("%d bytes gave %v", size, err)
		}
	}
}

func TestFolderListsWhatItCanOpenHoweverItIsSpelled(t *testing.T) {
	for _, cleans := range []bool{true, false} {
		file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case r.Method == http.MethodHead:
				return cleans && path.Clean(r.URL.Path) == "/vault/x/commits/first"
			case r.URL.Query().Get("prefix") == "x/commits/":
				fmt.Fprint(w, "<ListBucketResult><Contents><Key>x/commits/first</Key></Contents></ListBucketResult>")
			default:
				fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
			}
			return true
		})
		for _, place := range []string{"s3://vault/x//commits", "s3://vault//x/commits", "s3://vault/x/./commits//"} {
			folder, err := file.folder.access.Folder(place)
			must(t, err)
			if names, err := folder.List(t.Context()); err != nil || cleans != (fmt.Sprint(names) == "[first]") {
				t.Errorf("%s has %v (%v), where it is %t that the storage cleans paths", place, names, err, cleans)
			}
		}
	}
}

func isCompletion(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

// zeros has so many bytes left, and can be watched from any goroutine.
type zeros struct{ left atomic.Int64 }

func (z *zeros) Read(p []byte) (int, error) {
	n := min(int64(len(p)), z.left.Load())
	if z.left.Add(-n); n == 0 {
		return 0, io.EOF
	}
	clear(p[:n])
	return int(n), nil
}

// A node does not wait long for a backup's reader, and a part may take minutes to send.
func TestPartsHaveOneSizeAndAreReadWhileOthersAreSent(t *testing.T) {
	const size, last = 3 * wholeBytes, 1000
	var content zeros
	content.left.Store(2*size + last)
	var mu sync.Mutex
	var sizes []string
	file := object(t, usualPatience, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if sizes = append(sizes, r.Header.Get("X-Amz-Decoded-Content-Length")); len(sizes) == 1 {
			_, _ = io.CopyN(io.Discard, r.Body, size/2)
			for content.left.Load() == size+last && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}
		return false
	})
	file.folder.medium.(*bucket).partBytes = size
	must(t, file.create(t.Context(), &content, otherContent))
	if want := strings.Fields(fmt.Sprint(size, size, last)); !slices.Equal(sizes, want) {
		t.Errorf("the parts have %v bytes, want %v", sizes, want)
	}
}

func TestCompletionThatFailsOnce(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   error
	}{
		{http.StatusOK, "ServiceUnavailable", nil},
		{http.StatusOK, "PreconditionFailed", fs.ErrExist},
		{http.StatusConflict, "OperationAborted", nil},
		{http.StatusConflict, conflictCode, ErrBeginAgain},
	} {
		var failed atomic.Bool
		file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
			return isCompletion(r) && !failed.Swap(true) && refuse(w, r, c.status, c.code)
		})
		if err := file.Write(t.Context(), make([]byte, wholeBytes+1)); !errors.Is(err, c.want) {
			t.Errorf("%s under %d gave %v, want %v", c.code, c.status, err, c.want)
		}
	}
}

func TestUploadThatMayNotLookIsInDoubtAfterALostAnswer(t *testing.T) {
	for size, code := range map[int]string{1: "PreconditionFailed", wholeBytes + 1: "NoSuchUpload"} {
		var stored atomic.Bool
		file := object(t, usualPatience, func(w http.ResponseWriter, r *http.Request) bool {
			switch names := isCompletion(r) || r.Method == http.MethodPut && r.URL.RawQuery == ""; {
			case !names:
				return r.Method == http.MethodHead && refuse(w, r, http.StatusForbidden, "AccessDenied")
			case !stored.Swap(true):
				return refuse(w, r, http.StatusBadGateway, "BadGateway")
			}
			return refuse(w, r, http.StatusPreconditionFailed, code)
		})
		if err := file.Write(t.Context(), make([]byte, size)); !errors.Is(err, ErrInDoubt) {
			t.Errorf("%d bytes gave %v", size, err)
		}
	}
}
