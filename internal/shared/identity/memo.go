package identity

import (
	"crypto/sha256"
	"sync"
)

// memo remembers the outcome of checks, by a hash of what was checked. Callers that
// ask at the same time share one check. The zero value is ready for use.
type memo[T any] struct {
	mu       sync.Mutex
	outcomes map[[sha256.Size]byte]func() (T, error)
}

// maxMemo bounds a memo. A node meets a certificate and a signature for each bank.
const maxMemo = 1 << 15

func (m *memo[T]) check(key [sha256.Size]byte, check func() (T, error)) (T, error) {
	m.mu.Lock()
	outcome := m.outcomes[key]
	if outcome == nil {
		if m.outcomes == nil || len(m.outcomes) >= maxMemo {
			m.outcomes = map[[sha256.Size]byte]func() (T, error){}
		}
		outcome = sync.OnceValues(check)
		m.outcomes[key] = outcome
	}
	m.mu.Unlock()
	value, err := outcome()
	if err != nil {
		// A certificate may be of an authority that the kit is only about to trust.
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.outcomes, key)
	}
	return value, err
}
