// Package must shortens the set-up of tests. Nothing else may import it.
package must

// Get returns value, and panics if there was an error.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
