package client

import "context"

type noteKey struct{}

// WithNote returns a context in which every way to submit signs a note with its update, such as the versions of the
// data and the code. A note has at most 256 bytes of UTF-8. It is not encrypted: it stays in the round's manifest for
// good, and every member can read it.
func WithNote(ctx context.Context, note string) context.Context {
	return context.WithValue(ctx, noteKey{}, note)
}

func noteIn(ctx context.Context) string {
	note, _ := ctx.Value(noteKey{}).(string)
	return note
}
