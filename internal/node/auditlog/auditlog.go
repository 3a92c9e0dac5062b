// Package auditlog records who has called a node, and what came of it, in JSON lines. docs/audit-log.md has the format.
// No call waits for the disk. A line that cannot be written is counted, and a later line says how many were lost.
package auditlog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// files share the log's room: the one in use, and those before it.
	files = 5
	// maxWaiting bounds the lines that wait for a slow disk. They take about 10 MB.
	maxWaiting = 25_000
	// linesPerWrite of the longest lines are less than the smallest file.
	linesPerWrite = 128
	// writePause lets a busy node write many lines at once. It is also how much of the log a crash can lose.
	writePause = 20 * time.Millisecond
	// maxTextBytes bounds each field in which a caller has a say.
	maxTextBytes = 400
)

// The outcomes that are not the code of a refusal.
const (
	OK      = "ok"
	Pending = "pending"  // the update is in the ledger, and its receipt waits for the third disk
	CutOff  = "cut_off"  // the caller did not take the whole answer
	InForce = "in_force" // the order is in the chain
)

// Line is one event.
type Line struct {
	Time    time.Time     `json:"time"`
	Node    string        `json:"node"`
	Caller  string        `json:"caller"`
	Role    identity.Role `json:"role"`
	Serial  string        `json:"serial"`
	Address string        `json:"address"`
	Action  string        `json:"action"`
	Outcome string        `json:"outcome"`
	Model   string        `json:"model,omitempty"`
	Round   round.Number  `json:"round,omitempty"`
	Call    string        `json:"call,omitempty"`
	Bytes   int64         `json:"bytes,omitempty"`
	Detail  string        `json:"detail,omitempty"`
	// Sequence and Hash name an order in its model's chain.
	Sequence uint64     `json:"sequence,omitempty"`
	Hash     round.Hash `json:"order_hash,omitzero"`
	// Count is how many events the line stands for, if they have no lines of their own.
	Count int64 `json:"count,omitempty"`
}

// By returns the line with its caller.
func (l Line) By(caller identity.Identity) Line {
	l.Caller, l.Role, l.Serial = caller.Name, caller.Role, caller.Serial
	return l
}

// Log is one node's audit log. A nil Log records nothing.
type Log struct {
	node string
	file *lumberjack.Logger
	log  *slog.Logger
	wake chan struct{}

	mu      sync.Mutex
	waiting []Line
	flood   flood

	lost atomic.Int64
	// These belong to Run.
	spare        []Line
	text         bytes.Buffer
	reportedLost int64
	warnedAt     time.Time
	isTorn       bool // the file may end in the middle of a line
}

// New returns a log whose files take at most so many megabytes. It touches no file until Run has a line to write.
func New(node, path string, megabytes int, log *slog.Logger) *Log {
	return &Log{
		node: node, log: log, wake: make(chan struct{}, 1),
		file: &lumberjack.Logger{Filename: path, MaxSize: max(megabytes/files, 1), MaxBackups: files - 1},
	}
}

// Record adds a line, and reports whether there was room for it.
func (l *Log) Record(line Line) bool {
	if l == nil {
		return false
	}
	line.Time, line.Call, line.Detail = time.Now(), shortened(line.Call), shortened(line.Detail)
	l.mu.Lock()
	hasRoom := len(l.waiting) < maxWaiting
	if hasRoom {
		l.waiting = append(l.waiting, line)
	} else {
		l.lost.Add(1)
	}
	l.mu.Unlock()
	l.wakeWriter()
	return hasRoom
}

// Lost counts the lines that the disk has refused, or was too slow for.
func (l *Log) Lost() int64 { return l.lost.Load() }

func shortened(text string) string {
	if len(text) > maxTextBytes {
		return strings.Clone(text[:maxTextBytes])
	}
	return text
}

// encode is the writer's job, since many lines in a row cost far less than each in its own call.
func (l *Log) encode(lines []Line) []byte {
	l.text.Reset()
	encoder := json.NewEncoder(&l.text)
	for i := range lines {
		line := &lines[i]
		if line.Time.IsZero() {
			line.Time = time.Now()
		}
		line.Time, line.Node = line.Time.UTC(), l.node
		_ = encoder.Encode(line) // plain fields, which always encode
	}
	return l.text.Bytes()
}

func (l *Log) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Run writes the lines until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) {
	defer l.file.Close()
	_ = os.MkdirAll(filepath.Dir(l.file.Filename), 0o700) // The first write reports a failure.
	l.isTorn = endsInMidLine(l.file.Filename)
	var again <-chan time.Time
	for ctx.Err() == nil {
		select {
		case <-l.wake:
		case <-again:
		case <-ctx.Done():
		}
		again = nil
		if isOwed := l.write(false); isOwed {
			again = time.After(countEvery)
		}
		clock.Sleep(ctx, writePause)
	}
	l.write(true)
}

// write reports whether a count has yet to be written.
func (l *Log) write(isLast bool) (isOwed bool) {
	l.mu.Lock()
	lines := append(l.waiting, l.flood.counts(isLast)...)
	l.waiting, l.spare = l.spare, nil
	isOwed = len(l.flood.passedOver) > 0
	l.mu.Unlock()
	if cap(lines) <= 8*linesPerWrite {
		l.spare = lines[:0]
	}
	for some := range slices.Chunk(lines, linesPerWrite) {
		text := l.encode(some)
		if n, err := l.append(text); err != nil {
			l.lost.Add(int64(bytes.Count(text[n:], []byte{'\n'})))
			l.warn(err)
		}
	}
	if lost := l.Lost(); lost > l.reportedLost {
		text := l.encode([]Line{{Action: "audit_log", Outcome: "lines_lost", Count: lost - l.reportedLost}})
		if _, err := l.append(text); err != nil {
			return true
		}
		l.reportedLost = lost
	}
	return isOwed
}

func (l *Log) warn(err error) {
	if time.Since(l.warnedAt) > time.Minute {
		l.warnedAt = time.Now()
		l.log.Error("cannot write the audit log", "error", err)
	}
}

// append first ends a line that a crash or a full disk has torn, so that it spoils no other.
func (l *Log) append(lines []byte) (int, error) {
	if _, err := os.Stat(l.file.Filename); err != nil {
		l.file.Close() // Somebody has moved it away, so the next write makes another.
		// A data folder that has been taken away must not come back.
		if _, err := os.Stat(filepath.Dir(l.file.Filename)); err != nil {
			return 0, err
		}
	}
	if l.isTorn {
		if _, err := l.file.Write([]byte{'\n'}); err != nil {
			return 0, err
		}
	}
	n, err := l.file.Write(lines)
	l.isTorn = n > 0 && lines[n-1] != '\n'
	if err != nil {
		l.file.Close() // The next write opens it again, which a disk that has been mended may need.
	}
	return n, err
}

func endsInMidLine(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	last := make([]byte, 1)
	info, err := file.Stat()
	if err == nil {
		_, err = file.ReadAt(last, info.Size()-1)
	}
	return err == nil && last[0] != '\n'
}

// CheckPlace refuses a place that rotation would rename although it is no log, such as a device or a folder.
func CheckPlace(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the audit log %s is not a plain file: give audit_log in node.toml the name of one", path)
	}
	return nil
}
