package history

import "github.com/sealedsum/sealedsum/internal/bank/notes"

const startsDir = "starts"

// NoteStart keeps that the bank has shown initial weights with a digest.
func (d Dir) NoteStart(digest string) error {
	_, err := notes.WriteOnce(d.recordPath(startsDir, digest), &digest)
	return err
}

// HasShownStart reports whether NoteStart has kept a digest.
func (d Dir) HasShownStart(digest string) (bool, error) {
	noted, err := notes.Read[string](d.recordPath(startsDir, digest))
	return noted != nil, err
}
