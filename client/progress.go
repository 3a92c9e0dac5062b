package client

import "sync"

// progressCounter adds up the bytes of one transfer.
type progressCounter struct {
	mu          sync.Mutex
	done, total int64
	report      func(done, total int64)
}

func (m *progressCounter) add(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// Pieces have headers, which the total leaves out. The end is reported only once.
	if before := m.done; m.report != nil && before < m.total {
		m.done = min(before+int64(bytes), m.total)
		m.report(m.done, m.total)
	}
}

// oneAtATime keeps the reports of concurrent transfers apart.
func oneAtATime(report func(done, total int64)) func(done, total int64) {
	if report == nil {
		return nil
	}
	var mu sync.Mutex
	return func(done, total int64) {
		mu.Lock()
		defer mu.Unlock()
		report(done, total)
	}
}
