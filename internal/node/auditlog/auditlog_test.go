package auditlog

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func newLog(path string) *Log { return New("node-1", path, 5, slog.New(slog.DiscardHandler)) }

// finish writes what is waiting, as a node does when it stops.
func finish(l *Log) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	l.Run(ctx)
}

func read(t *testing.T, path string) (lines []Line) {
	t.Helper()
	for text := range bytes.Lines(must.Get(os.ReadFile(path))) {
		var line Line
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		lines = append(lines, line)
	}
	return lines
}

func TestACallersTextStaysText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	l, text := newLog(path), "\"}\n{\"caller\":\"olga\"}\r\x1b[2J\u2028"
	l.Record(Line{Caller: "alder", Detail: text, Call: "\xff" + strings.Repeat("é", 1e5)})
	finish(l)
	lines, raw := read(t, path), must.Get(os.ReadFile(path))
	if len(lines) != 1 || lines[0].Caller != "alder" || lines[0].Detail != text || len(raw) > 1000 ||
		bytes.ContainsAny(raw, "\r\x1b\u2028") || !utf8.Valid(raw) {
		t.Errorf("the log has %q", raw)
	}
}

func TestTheFilesKeepToTheirRoomAndToWholeLines(t *testing.T) {
	dir := t.TempDir()
	l := newLog(filepath.Join(dir, "audit.jsonl"))
	const total = 14_000 // about 7 MB
	for i := range total {
		l.Record(Line{Detail: strings.Repeat("x", maxTextBytes), Bytes: int64(i + 1)})
	}
	finish(l)
	for len(must.Get(os.ReadDir(dir))) > files { // Old ones go in the background.
		time.Sleep(time.Millisecond)
	}
	var all []Line
	for _, entry := range must.Get(os.ReadDir(dir)) {
		if info := must.Get(entry.Info()); info.Size() > 1<<20 || info.Mode().Perm() != 0o600 {
			t.Errorf("%s has %d bytes and mode %v", entry.Name(), info.Size(), info.Mode())
		}
		all = append(all, read(t, filepath.Join(dir, entry.Name()))...)
	}
	if len(all) >= total || all[len(all)-1].Bytes != total || l.Lost() != 0 {
		t.Errorf("%d lines are left, the last is number %d, and %d were lost", len(all), all[len(all)-1].Bytes, l.Lost())
	}
}

func TestAFloodIsCountedAndLeavesRoomForOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	l := newLog(path)
	const flood = 50_000
	synctest.Test(t, func(*testing.T) { // whose clock stands still
		for range flood {
			l.RecordRefusal(Line{Caller: "birch", Action: "call", Outcome: "forbidden"})
		}
		l.RecordRefusal(Line{Caller: "alder", Action: "call", Outcome: "stale"})
	})
	finish(l)
	lines := read(t, path)
	if len(lines) != refusalBurst+2 {
		t.Fatalf("there are %d lines", len(lines))
	}
	other, count := lines[refusalBurst], lines[refusalBurst+1]
	if other.Caller != "alder" || count.Caller != "birch" || count.Outcome != "forbidden" ||
		count.Count != flood-refusalBurst {
		t.Errorf("the log ends with %+v and %+v", other, count)
	}
}

func TestLostLinesAreOwnedUpTo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "gone")
	path := filepath.Join(dir, "audit.jsonl")
	l := newLog(path)
	l.Record(Line{Caller: "alder"})
	l.Record(Line{Caller: "birch"})
	if isOwed := l.write(false); !isOwed || l.Lost() != 2 {
		t.Fatalf("with no folder, %d lines were lost", l.Lost())
	}
	must.Do(os.Mkdir(dir, 0o700))
	finish(l)
	if lines := read(t, path); len(lines) != 1 || lines[0].Outcome != "lines_lost" || lines[0].Count != 2 {
		t.Errorf("the log has %+v", lines)
	}
}

func TestATornLineSpoilsNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	must.Do(os.WriteFile(path, []byte(`{"time":"20`), 0o600))
	l := newLog(path)
	l.Record(Line{Caller: "alder"})
	finish(l)
	if _, rest, _ := bytes.Cut(must.Get(os.ReadFile(path)), []byte{'\n'}); !json.Valid(rest) {
		t.Errorf("after the torn line comes %q", rest)
	}
}

func TestOnlyAPlainFileIsRotated(t *testing.T) {
	dir := t.TempDir()
	if CheckPlace(dir) == nil || CheckPlace(filepath.Join(dir, "new.jsonl")) != nil {
		t.Error("a folder was taken, or a new file refused")
	}
}

func BenchmarkRecord(b *testing.B) {
	l := New("node-1", filepath.Join(b.TempDir(), "audit.jsonl"), 100, slog.Default())
	line := Line{
		Caller: "bank-0001", Role: "bank", Serial: strings.Repeat("a", 38), Address: "192.0.2.1:50000", Action: "download",
		Outcome: OK, Round: 12, Call: "GET /v1/rounds/12/shards/0/aggregate", Bytes: 1 << 20,
	}
	for i := 0; b.Loop(); i++ {
		l.Record(line)
		if i%10 == 0 {
			l.write(false)
		}
	}
}
