package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func open(t *testing.T, root string) *Store {
	t.Helper()
	s, err := Open(root, 0)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func put(t *testing.T, s *Store, name, data string) {
	t.Helper()
	if err := s.Put(name, []byte(data)); err != nil {
		t.Error(err)
	}
}

// wantFiles checks what is really on disk, temporary files included.
func wantFiles(t *testing.T, s *Store, want ...string) {
	t.Helper()
	var got []string
	err := fs.WalkDir(os.DirFS(s.root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			data, _ := os.ReadFile(filepath.Join(s.root, name))
			got = append(got, name+"="+string(data))
		}
		return err
	})
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("the disk holds %q (%v), want %q", got, err, want)
	}
}

func TestPutGetListRemove(t *testing.T) {
	s := open(t, filepath.Join(t.TempDir(), "new", "store"))
	put(t, s, "r1/s0/b", "rotten")
	put(t, s, "r1/s0/b", "two")
	put(t, s, "r1/s0/a", "one")
	put(t, s, "r2/c", "")
	for dir, want := range map[string][]string{"": {"r1", "r2"}, "r1/s0": {"a", "b"}, "r3": nil} {
		if got, err := s.List(dir); err != nil || !slices.Equal(got, want) {
			t.Errorf("List(%q) = %q, %v", dir, got, err)
		}
	}
	for _, size := range []int{1, 3, 9} {
		buf := make([]byte, size)
		got, err := s.Get("r1/s0/b", buf[:0])
		if err != nil || string(got) != "two" || (&got[0] == &buf[0]) != (size >= 3) {
			t.Errorf("with a buffer of %d: %q, %v", size, got, err)
		}
	}
	if err := errors.Join(s.Remove("r1"), s.Remove("r1"), s.Remove("r2/c")); err != nil {
		t.Error(err)
	}
	if _, err := s.Get("r1/s0/a", nil); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
	put(t, s, "r1/s0/a", "again")
	wantFiles(t, s, "r1/s0/a=again")
}

func TestNamesStayInside(t *testing.T) {
	s := open(t, t.TempDir())
	for _, name := range []string{"", ".", "..", "../x", "/etc/passwd", "a/../../x", "a/" + temporaryPrefix + "1"} {
		_, err := s.Get(name, nil)
		for _, err := range []error{err, s.Put(name, nil), s.Remove(name)} {
			if !errors.Is(err, fs.ErrInvalid) {
				t.Errorf("%q: %v", name, err)
			}
		}
	}
}

func TestCrashLeftoversAreHiddenThenRemoved(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, "r1/a", "whole")
	if err := os.WriteFile(filepath.Join(s.root, "r1", temporaryPrefix+"42"), []byte("ha"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, _ := s.List("r1"); !slices.Equal(got, []string{"a"}) {
		t.Errorf("listed %q", got)
	}
	wantFiles(t, open(t, s.root), "r1/a=whole")
}

func TestReserveIsKept(t *testing.T) {
	s, err := Open(t.TempDir(), math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Put("a", []byte("x")); !errors.Is(err, ErrFull) || s.Free() != 0 {
		t.Errorf("got %v with %d bytes free", err, s.Free())
	}
	wantFiles(t, s)
}

func TestReadersSeeOnlyWholeFiles(t *testing.T) {
	s := open(t, t.TempDir())
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			data := bytes.Repeat([]byte{byte(w)}, 100_000)
			for i := range 5 {
				name := fmt.Sprintf("round-%d/shard/piece", i)
				put(t, s, name, string(data))
				got, err := s.Get(name, nil)
				if err != nil || bytes.Count(got, got[:1]) != len(data) {
					t.Errorf("read %d mixed bytes, %v", len(got), err)
				}
			}
		})
	}
	writers.Wait()
}
