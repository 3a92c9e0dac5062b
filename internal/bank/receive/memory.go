package receive

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A bank keeps its last average in a folder of its own: a label, and a file with 16 bits for each
// value, encrypted under the federation's key. These are only ever a guess. If they are lost,
// stale or damaged, the bank downloads more, so no failure to read or write them is reported.

const (
	labelFile = "label.json"
	// keptSteps is how many rounds the status looks back over.
	keptSteps = 32
	// missesBeforePause is how many rounds in a row must move too far before the bank stops
	// guessing. One such round may be a jump, after which training goes on as before.
	missesBeforePause = 2
)

// Folder returns where in its state folder a bank keeps a model's last average. The first model's name is "".
func Folder(stateDir, model string) string {
	return filepath.Join(stateDir, "averages", cmp.Or(model, policy.FirstModel))
}

// Step says how far one round's average was from the one before.
type Step struct {
	Round round.Number `json:"round"`
	// LowBits is what the round offered, and Needed is what would certainly have been enough.
	LowBits int `json:"low_bits"`
	Needed  int `json:"needed"`
	// TooNarrow says that the low bits were not enough, or would not have been.
	TooNarrow bool `json:"too_narrow"`
}

type label struct {
	Round round.Number `json:"round"`
	Key   round.KeyID  `json:"key"`
	Nonce [16]byte     `json:"nonce"`
	Steps []Step       `json:"steps"`
}

func (l label) valuesFile() string { return fmt.Sprintf("%d-%x.bin", l.Round, l.Nonce) }

func readLabel(dir string) label {
	var l label
	data, err := os.ReadFile(filepath.Join(dir, labelFile))
	if err != nil || !durable.DecodeRecord(data, &l) {
		return label{}
	}
	return l
}

// Steps returns what a bank knows of its last few rounds, the oldest first.
func Steps(dir string) []Step { return readLabel(dir).Steps }

// memory reads the last average, and writes the next, one shard's values at a time.
type memory struct {
	dir        string
	key        *ckks.Key
	lowBits    int
	last, next label
	// Either file may be nil.
	lastFile, nextFile *os.File
	turns              durable.Turns

	mu          sync.Mutex
	largestStep float64
}

func openMemory(dir string, key *ckks.Key, m *record.Manifest) *memory {
	mem := &memory{
		dir: dir, key: key, lowBits: m.LowBits, last: readLabel(dir), next: label{Round: m.Round, Key: key.ID()},
	}
	// Only the round just before will do. Every bank then has the same guess, so all the banks
	// together tell a node no more than one does.
	if mem.last.Round == m.Base() && mem.last.Key == key.ID() {
		mem.lastFile, _ = os.Open(filepath.Join(dir, mem.last.valuesFile()))
	}
	if m.Round > mem.last.Round && durable.MkdirAll(dir, 0o700) == nil {
		rand.Read(mem.next.Nonce[:])
		mem.nextFile, _ = os.OpenFile(filepath.Join(dir, mem.next.valuesFile()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	return mem
}

// isWorthGuessingFrom spares a federation whose model always moves far the extra round trip.
func (l label) isWorthGuessingFrom() bool {
	return len(l.Steps) < missesBeforePause ||
		slices.ContainsFunc(l.Steps[len(l.Steps)-missesBeforePause:], func(s Step) bool { return !s.TooNarrow })
}

// MayGuess reports whether a bank will probably need only the low bits of round n, if that has any.
func MayGuess(dir string, n round.Number) bool {
	last := readLabel(dir)
	return last.Round != 0 && last.Round+1 == n && last.isWorthGuessingFrom()
}

// unit is the value of the last of the 16 bits.
func (mem *memory) unit() float64 { return mem.key.Plan().Bound / math.MaxInt16 }

func (mem *memory) offset(index int) int64 {
	return 2 * int64(index) * int64(mem.key.Plan().ValuesPerCiphertext)
}

// read returns the last average's values for the shard that starts at ciphertext first, or nil if there are none.
func (mem *memory) read(room *[]byte, count, first int) []byte {
	if mem.lastFile == nil {
		return nil
	}
	data := resize(room, 2*count)
	n, _ := mem.lastFile.ReadAt(data, mem.offset(first))
	clear(data[n:])
	mem.conceal(data, mem.last.Nonce, first)
	return data
}

// conceal goes a ciphertext at a time, because the next round may be cut into other shards.
func (mem *memory) conceal(data []byte, nonce [16]byte, index int) {
	for part := range slices.Chunk(data, 2*mem.key.Plan().ValuesPerCiphertext) {
		mem.key.Conceal(part, nonce, index)
		index++
	}
}

// recall sets values to those that read returned.
func (mem *memory) recall(values []float32, last []byte) {
	wide.Dequantize(values, last, float32(mem.unit()))
}

// keep writes one shard's values of the new average, and notes how far they have moved from the last.
func (mem *memory) keep(room *[]byte, values []float32, first int, last []byte) {
	if mem.nextFile == nil {
		return
	}
	data := resize(room, 2*len(values))
	wide.Quantize(data, values, 1/mem.unit())
	if last != nil {
		mem.noteStep(data, last)
	}
	mem.conceal(data, mem.next.Nonce, first)
	_, _ = mem.turns.WriteAt(mem.nextFile, data, mem.offset(first))
}

func (mem *memory) noteStep(now, before []byte) {
	largest := wide.Distance(now, before)
	mem.mu.Lock()
	defer mem.mu.Unlock()
	mem.largestStep = max(mem.largestStep, (float64(largest)+0.5)*mem.unit())
}

// commit makes the new average the last one. The bank may have guessed, and that guess may have missed.
func (mem *memory) commit(d *ckks.Decryptor, guessed, missed bool) {
	if mem.nextFile == nil {
		return
	}
	mem.next.Steps = mem.last.Steps
	if mem.lastFile != nil {
		step := Step{Round: mem.next.Round, LowBits: mem.lowBits, Needed: d.LowBitsNeeded(mem.largestStep), TooNarrow: missed}
		if !guessed {
			step.TooNarrow = step.Needed > step.LowBits
		}
		mem.next.Steps = append(mem.last.Steps[max(len(mem.last.Steps)+1-keptSteps, 0):], step)
	}
	text, err := durable.EncodeRecord(mem.next)
	if err == nil {
		_ = durable.WriteFile(filepath.Join(mem.dir, labelFile), text, 0o600)
	}
}

// close deletes every file of values but the one that the label names, which includes those of a
// fetch that was killed. A fetch that is running in another process then only fails to keep its average.
func (mem *memory) close() {
	mem.lastFile.Close()
	mem.nextFile.Close()
	files, _ := os.ReadDir(mem.dir)
	kept := readLabel(mem.dir).valuesFile()
	for _, file := range files {
		if filepath.Ext(file.Name()) == ".bin" && file.Name() != kept {
			durable.Discard(filepath.Join(mem.dir, file.Name()))
		}
	}
}
