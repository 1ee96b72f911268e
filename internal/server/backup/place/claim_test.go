package place

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// heedless is storage that ignores If-None-Match, or refuses it with a status. The key "writer" may not read, and "narrow" not probe either.
type heedless struct {
	refusal int
	mu      sync.Mutex
	random  *rand.Rand
	// tokens has that of each object, and made how often each was written.
	tokens map[string]string
	made   map[string]int
}

func (s *heedless) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	s.mu.Lock()
	delay := time.Duration(s.random.IntN(2000)) * time.Microsecond
	s.mu.Unlock()
	time.Sleep(delay) // Rivals' requests interleave in many ways.
	s.mu.Lock()
	defer s.mu.Unlock()
	w.Header().Set("ETag", `"0"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	switch token, exists := s.tokens[r.URL.Path]; {
	case r.ContentLength < 0:
		refuse(w, r, http.StatusLengthRequired, "MissingContentLength")
	case strings.Contains(r.Header.Get("Authorization"), "=narrow/") && (r.Method == http.MethodHead || strings.HasSuffix(r.URL.Path, probeName)):
		refuse(w, r, http.StatusForbidden, "AccessDenied")
	case r.Method == http.MethodHead && strings.Contains(r.Header.Get("Authorization"), "=writer/"):
		w.WriteHeader(http.StatusForbidden)
	case r.Method == http.MethodHead && !exists:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodHead:
		w.Header().Set(tokenHeader, token)
	case r.Method == http.MethodDelete:
		delete(s.tokens, r.URL.Path)
		w.WriteHeader(http.StatusNoContent)
	case s.refusal != 0 && r.Header.Get("If-None-Match") != "":
		refuse(w, r, s.refusal, "NotImplemented")
	default:
		s.tokens[r.URL.Path] = r.Header.Get(tokenHeader)
		s.made[r.URL.Path]++
	}
}

func TestNoBackupIsReplacedOnStorageWithoutConditions(t *testing.T) {
	for _, refusal := range []int{0, http.StatusBadRequest, http.StatusNotImplemented} {
		storage := &heedless{refusal: refusal, random: rand.New(rand.NewPCG(1, 1)), tokens: map[string]string{}, made: map[string]int{}}
		server := httptest.NewServer(storage)
		defer server.Close()
		write := func(user, name string) error {
			file, err := Access{S3: S3{Endpoint: server.URL, Region: "here", KeyID: user, Secret: "secret"}}.File("s3://vault/" + name)
			if err != nil {
				return err
			}
			return file.Write(t.Context(), []byte("rows"))
		}
		must(t, write("admin", "alone"))
		for _, user := range []string{"writer", "narrow"} {
			if err := write(user, "alone"); !errors.Is(err, errMustLook) {
				t.Errorf("under %d, %s got %v", refusal, user, err)
			}
		}
		for round := range 20 {
			name, errs := fmt.Sprint("contested", round), make(chan error)
			for range 3 {
				go func() { errs <- write("admin", name) }()
			}
			succeeded := 0
			for range 3 {
				if err := <-errs; err == nil {
					succeeded++
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			}
			storage.mu.Lock()
			if made := storage.made["/vault/"+name]; made > 1 || made != succeeded {
				t.Errorf("under %d, %d uploads succeeded, and the object was made %d times", refusal, succeeded, made)
			}
			storage.mu.Unlock()
		}
	}
}
