package record

import (
	"unicode/utf8"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// MaxNoteBytes bounds [Entry.Note]. Every bank downloads all the notes of a round.
const MaxNoteBytes = 256

// CheckNote refuses a note that no round would take.
func CheckNote(note string) error {
	switch {
	case len(note) > MaxNoteBytes:
		return refusal.New(refusal.BadUpdate,
			"a note may have %d bytes, and this one has %d; give a hash of a longer text", MaxNoteBytes, len(note))
	case !utf8.ValidString(note):
		return refusal.New(refusal.BadUpdate, "the note is not text; write it in UTF-8")
	}
	return nil
}

// hasNote is added to the length of a bank's name, which is below it. In an entry it says that a note follows.
// In a manifest's list it says that the bank's note is not that of the bank before.
const hasNote = 64

// note reads one that must differ from another, so that a record has only one encoding.
func (d *decoder) note(other string) string {
	note := string(d.section())
	if note == other || CheckNote(note) != nil {
		d.rest, d.short = nil, true
	}
	return note
}

// notes gives each bank its note. It reads one for each bank that starts a run of the same.
func (d *decoder) notes(banks []Entry, startsRun []bool) {
	var note string
	for i := range banks {
		if startsRun[i] {
			note = d.note(note)
		}
		banks[i].Note = note
	}
}
