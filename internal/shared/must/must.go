// Package must shortens the set-up of tests. Nothing else may import it.
package must

// Do panics if there was an error.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns value, and panics if there was an error.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}
