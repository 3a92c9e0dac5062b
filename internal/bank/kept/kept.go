// Package kept lets a process that runs one command after another keep what is slow to make, such as connections.
//
// A value is lent to one command at a time, so a command uses it just as it would use one that it had made.
package kept

import (
	"context"
	"slices"
	"sync"
)

// mostIdle is how many values are kept. A burst of commands side by side may have made many more.
const mostIdle = 32

// Value is something that holds connections.
type Value interface{ CloseIdle() }

// Store has the values that no command is using. The zero value is empty, and it is safe for concurrent use.
type Store struct {
	mu   sync.Mutex
	idle []entry // the oldest first
}

type entry struct {
	purpose, version any
	value            Value
}

type command struct {
	store *Store
	lent  []entry // under the store's lock
}

type commandKey struct{}

// Begin returns the context of one command, and the function that takes back what the command has borrowed.
func (s *Store) Begin(ctx context.Context) (_ context.Context, end func()) {
	c := &command{store: s}
	return context.WithValue(ctx, commandKey{}, c), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.idle, c.lent = append(s.idle, c.lent...), nil
		for ; len(s.idle) > mostIdle; s.idle = slices.Delete(s.idle, 0, 1) {
			s.idle[0].value.CloseIdle()
		}
	}
}

// Borrow returns a value that an earlier command made for the same purpose, or else calls create. The version stands
// for all that the value is made from, and values of another version are dropped. Both must be comparable.
// If ctx does not come from [Store.Begin], Borrow only calls create.
func Borrow[T Value](ctx context.Context, purpose any, version func() any, create func() (T, error)) (T, error) {
	c, _ := ctx.Value(commandKey{}).(*command)
	if c == nil {
		return create()
	}
	e := entry{purpose: purpose, version: version()} // It is read first, so that no old value gets a new version.
	if e.value = c.store.take(e); e.value == nil {
		made, err := create()
		if err != nil {
			return made, err
		}
		e.value = made
	}
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	c.lent = append(c.lent, e)
	return e.value.(T), nil
}

// take returns the value that was used last, whose connections are the likeliest to be open, or nil.
func (s *Store) take(wanted entry) (found Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.idle) - 1; i >= 0; i-- {
		switch e := s.idle[i]; {
		case e.purpose != wanted.purpose:
			continue
		case e.version != wanted.version:
			e.value.CloseIdle()
		case found == nil:
			found = e.value
		default:
			continue
		}
		s.idle = slices.Delete(s.idle, i, i+1)
	}
	return found
}
