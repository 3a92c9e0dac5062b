package kept

import (
	"context"
	"testing"
)

type line struct{ isClosed bool }

func (l *line) CloseIdle() { l.isClosed = true }

func borrow(ctx context.Context, purpose any, version int) *line {
	l, _ := Borrow(ctx, purpose, func() any { return version }, func() (*line, error) { return new(line), nil })
	return l
}

func TestAValueIsLentToOneCommandAtATime(t *testing.T) {
	var s Store
	first, endFirst := s.Begin(t.Context())
	second, _ := s.Begin(t.Context())
	used := borrow(first, "a", 1)
	if borrow(second, "a", 1) == used {
		t.Error("two commands have one value")
	}
	endFirst()
	if borrow(second, "b", 1) == used || borrow(t.Context(), "a", 1) == used {
		t.Error("a value was lent for another purpose, or outside a command")
	}
	if borrow(second, "a", 1) != used || used.isClosed {
		t.Error("the value was not kept")
	}
}

func TestOldAndSurplusValuesAreClosed(t *testing.T) {
	var s Store
	ctx, end := s.Begin(t.Context())
	var lines []*line
	for purpose := range mostIdle + 1 {
		lines = append(lines, borrow(ctx, purpose, 1))
	}
	end()
	if !lines[0].isClosed || lines[1].isClosed {
		t.Error("not just the oldest value was closed")
	}
	if borrow(ctx, 1, 2) == lines[1] || !lines[1].isClosed {
		t.Error("a value of another version is still in use")
	}
}
