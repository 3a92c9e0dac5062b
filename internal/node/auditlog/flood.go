package auditlog

import (
	"time"

	"golang.org/x/time/rate"
)

// Rotation bounds the disk. This file keeps a flood of refused calls from pushing everything else out of the log.

const (
	// Each caller may have refusalBurst refusals recorded at once, and then one in each refusalEvery.
	refusalBurst, refusalEvery = 1000, time.Second
	// countEvery is how often the others are written, as counts.
	countEvery = 10 * time.Second
)

// flood has an entry only for a name that the authority has certified, and one for all strangers.
type flood struct {
	allowances map[string]*rate.Limiter
	// passedOver counts the refusals by their caller and outcome.
	passedOver map[Line]int64
	since      time.Time
}

// RecordRefusal is Record for what a caller can repeat at no cost to itself.
func (l *Log) RecordRefusal(line Line) {
	if l == nil {
		return
	}
	l.mu.Lock()
	isAllowed, isFirst := l.flood.allow(line)
	l.mu.Unlock()
	if isAllowed {
		l.Record(line)
	} else if isFirst {
		l.wakeWriter()
	}
}

// allow also reports whether a line is the first to be passed over since the last counts.
func (f *flood) allow(line Line) (isAllowed, isFirst bool) {
	if f.allowances == nil {
		f.allowances, f.passedOver = map[string]*rate.Limiter{}, map[Line]int64{}
	}
	if f.allowances[line.Caller] == nil {
		f.allowances[line.Caller] = rate.NewLimiter(rate.Every(refusalEvery), refusalBurst)
	}
	if f.allowances[line.Caller].Allow() {
		return true, false
	}
	isFirst = len(f.passedOver) == 0
	if isFirst {
		f.since = time.Now()
	}
	f.passedOver[Line{Caller: line.Caller, Role: line.Role, Serial: line.Serial, Action: "flood", Outcome: line.Outcome}]++
	return false, isFirst
}

// counts returns the lines that stand for those passed over, once they are due.
func (f *flood) counts(isLast bool) (lines []Line) {
	if !isLast && time.Since(f.since) < countEvery {
		return nil
	}
	for line, count := range f.passedOver {
		line.Count = count
		lines = append(lines, line)
	}
	clear(f.passedOver)
	return lines
}
