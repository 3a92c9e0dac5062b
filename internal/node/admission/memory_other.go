//go:build !linux

package admission

type arena struct{}

// allocate returns memory and the function that frees it.
func (arena) allocate(bytes int) (data []byte, free func()) { return make([]byte, bytes), func() {} }
