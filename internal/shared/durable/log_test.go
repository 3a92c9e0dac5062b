package durable

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func openLog(files Files) *Log[[]int, string] {
	return NewLog[[]int, string](Shelf{files, "store", NewDamage(slog.New(slog.DiscardHandler))}, "seen", Relearn)
}

// oneFile is Files in memory.
type oneFile struct {
	data    []byte
	failure error
}

func (f *oneFile) Get(string, []byte) ([]byte, error) { return slices.Clone(f.data), nil }
func (f *oneFile) Put(_ string, data []byte) error    { f.data = data; return f.failure }

func readLog(data []byte) string { return fmt.Sprint(openLog(&oneFile{data: data}).Read()) }

func logWith(additions ...string) []byte {
	f := &oneFile{}
	log := openLog(f)
	must.Do(log.Write([]int{7}))
	for _, addition := range additions {
		must.Do(log.Add(addition))
	}
	return f.data
}

func TestALogHasItsValueAndItsAdditions(t *testing.T) {
	if got := readLog(logWith("a", "b")); got != "[7] [a b] true" {
		t.Error(got)
	}
	if got := readLog(must.Get(EncodeRecord([]int{7}))); got != "[7] [] true" {
		t.Errorf("what a Note wrote reads as %s", got)
	}
}

func TestALogThatAPowerCutHasTornIsNotDamaged(t *testing.T) {
	torn := logWith("a", "b", "c")
	copy(torn[2*slotBytes:], blank(slotBytes)) // Of two sectors, only the later reached the disk.
	if got := readLog(torn); got != "[7] [a c] true" {
		t.Error(got)
	}
}

func TestAnyDamageToALogIsFound(t *testing.T) {
	sound := logWith("a", "b")
	for i := range sound {
		if i > 4*slotBytes && i%slotBytes > 1 {
			continue // The blank slots are all alike.
		}
		flipped, zeroed := slices.Clone(sound), slices.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		clear(zeroed[i/slotBytes*slotBytes:][:slotBytes])
		for how, damaged := range map[string][]byte{"flipped": flipped, "zeroed": zeroed, "cut": sound[:i]} {
			if got := readLog(damaged); got != "[] [] false" {
				t.Fatalf("%s at byte %d, it reads as %s", how, i, got)
			}
		}
	}
}

func TestALogHasNoRoomUnlessItKnowsWhatItsFileHolds(t *testing.T) {
	f := &oneFile{data: logWith("a")}
	log := openLog(f)
	if log.Read(); log.Add("b") == nil {
		t.Error("it adds to a file that may have been torn")
	}
	must.Do(log.Write(nil))
	if log.Add(strings.Repeat("long", slotBytes)) == nil {
		t.Error("it adds what one sector cannot hold")
	}
	must.Do(log.Write(nil))
	f.failure = errors.New("the disk has failed")
	if log.Add("b") == nil || log.Room() != 0 {
		t.Error("it goes on after a failed write")
	}
}
