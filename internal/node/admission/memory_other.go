//go:build !linux

package admission

// allocate returns memory and the function that frees it.
func allocate(bytes int) (data []byte, free func()) { return make([]byte, bytes), func() {} }
