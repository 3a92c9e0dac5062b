package actor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// An Update is one encryption of a bank's values. Set the bank, the weight and the
// fields below, and give it to Encrypt. It can be encrypted again for a
// later round, in the same memory.
type Update struct {
	history.Update
	Key    *ckks.Key
	Round  round.Number
	Values workload.Update
	// Kit signs the shares of the upload's key, if Key has holders.
	Kit *kit.Kit
	// Previous is the hash of the manifest before Round, which is signed with them.
	Previous round.Hash
	// These are for cheating. A Factor above 1 multiplies the values, and IsGarbage replaces the ciphertexts by
	// random residues.
	Factor    uint64
	IsGarbage bool

	envelope     []byte
	params       *residue.Params
	bytes        []byte
	fingerprints []residue.Fingerprint // of each ciphertext
}

// NewUpdate maps the memory for an update. That is outside Go's heap, because
// gigabytes of it inside would let as much garbage pile up again before the
// collector ran. If dir is given, the memory is backed by an unnamed file there,
// so that the system can reclaim it and a federation need not fit in memory.
func NewUpdate(params *residue.Params, dir string) (*Update, error) {
	size, fd, flags := params.WholeUpdateBytes(), -1, unix.MAP_ANON|unix.MAP_PRIVATE
	if dir != "" {
		file, err := os.CreateTemp(dir, "update-")
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := errors.Join(os.Remove(file.Name()), file.Truncate(size)); err != nil {
			return nil, err
		}
		fd, flags = int(file.Fd()), unix.MAP_SHARED
	}
	bytes, err := unix.Mmap(fd, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("no memory for another update of %d bytes (%w): share the banks among more generators",
			size, err)
	}
	return &Update{params: params, bytes: bytes, fingerprints: make([]residue.Fingerprint, params.Ciphertexts())}, nil
}

// Free gives the update's memory back. u may be nil.
func (u *Update) Free() {
	if u != nil {
		unix.Munmap(u.bytes)
	}
}

// Ciphertexts implements remote.Source.
func (u *Update) Ciphertexts(_ context.Context, span round.Span) (_ []byte, sum residue.Fingerprint, _ error) {
	if span.First+span.Count > len(u.fingerprints) {
		return nil, sum, fmt.Errorf("the cluster expects more than the %d ciphertexts of the kits' key", len(u.fingerprints))
	}
	for _, f := range u.fingerprints[span.First:][:span.Count] {
		sum = u.params.AddScaled(sum, f, 1)
	}
	return u.bytes[span.First*u.params.UploadBytes():][:span.Count*u.params.UploadBytes()], sum, nil
}

// Encrypt encrypts updates on all cores, and returns the CPU time that it took,
// not counting the drawing of values. The banks of a round share its public masks,
// but each is charged for making them, as a real bank would be.
func Encrypt(ctx context.Context, updates ...*Update) (time.Duration, error) {
	var cpu CPUTimer
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	rounds := map[string]*ckks.Round{}
	var masksTook time.Duration
	for _, u := range updates {
		which := fmt.Sprint(u.Key.ID(), u.Round)
		if rounds[which] == nil {
			rounds[which] = u.Key.Round(uint64(u.Round))
			if len(updates) > 1 {
				var masks CPUTimer
				masks.Measure(func() { rounds[which] = rounds[which].WithMasksKept() })
				masksTook = masks.Total()
			}
		}
		cpu.nanoseconds.Add(int64(masksTook))
		var encryptor *ckks.Encryptor
		var err error
		cpu.Measure(func() { encryptor, err = u.newEncryptor(rounds[which]) })
		if err != nil {
			return 0, errors.Join(err, group.Wait())
		}
		// A few large updates are cut up, so that no core stands idle.
		parts := min(4*runtime.GOMAXPROCS(0)/len(updates)+1, len(u.fingerprints))
		for part := range parts {
			group.Go(func() error { return u.encrypt(ctx, encryptor, round.SpanOf(part, parts, len(u.fingerprints)), &cpu) })
		}
	}
	err := group.Wait()
	for _, u := range updates {
		_, u.Fingerprint, _ = u.Ciphertexts(ctx, round.Span{Count: len(u.fingerprints)})
	}
	return cpu.Total(), err
}

// newEncryptor gives the update its nonce, and any shares of its key.
func (u *Update) newEncryptor(use *ckks.Round) (*ckks.Encryptor, error) {
	u.envelope = nil
	if u.Key.Holders() == nil {
		encryptor := use.NewEncryptor(string(u.Bank), u.Weight)
		u.Nonce = encryptor.Nonce()
		return encryptor, nil
	}
	// A bank applies its own weight, so a cheat scales its values by using more than it declares.
	// At the key's largest weight they fill the modulus, so nothing larger can be sent.
	encryptor, key, err := use.NewEncryptorWithRandomKey(min(u.Weight*max(u.Factor, 1), u.params.MaxWeight()))
	if err != nil {
		return nil, err
	}
	envelope, err := sharing.Share(u.Key, key, sharing.Upload{
		Model:    u.Kit.Credentials.Model(),
		Round:    u.Round,
		Bank:     u.Kit.Credentials,
		Weight:   u.Weight,
		Terms:    u.Kit.Federation.Terms,
		Previous: u.Previous,
	})
	if err != nil {
		return nil, err
	}
	u.Nonce = envelope.Header.Nonce()
	u.envelope, err = json.Marshal(envelope)
	return encryptor, err
}

func (u *Update) fillWithGarbage(ciphertext []byte) {
	body, prime := u.params.NewBody()
	for i := range body {
		body[i] = rand.Uint64N(prime)
	}
	u.params.PackUpload(ciphertext, [][]uint64{body})
}

func (u *Update) encrypt(ctx context.Context, encryptor *ckks.Encryptor, span round.Span, cpu *CPUTimer) (err error) {
	plan, size := u.Key.Plan(), u.params.UploadBytes()
	buffer, flat := make([]float32, plan.ValuesPerCiphertext), NewFlat(plan)
	for index := span.First; index < span.First+span.Count && ctx.Err() == nil && err == nil; index++ {
		first, ciphertext := index*plan.ValuesPerCiphertext, u.bytes[index*size:][:size]
		values := buffer[:min(len(buffer), plan.Parameters-first)]
		encrypt := func() error { return flat.Encrypt(encryptor, ciphertext, index, values) }
		if plan.Summed {
			integers := make([]int64, len(values))
			u.Values.FillIntegers(integers, first, int64(plan.Bound))
			encrypt = func() error { return encryptor.EncryptIntegers(ciphertext, index, integers) }
		} else {
			u.Values.Fill(values, first)
		}
		cpu.Measure(func() {
			err = encrypt()
			if u.IsGarbage {
				u.fillWithGarbage(ciphertext)
			}
			if err == nil {
				u.fingerprints[index], err = u.params.Check(index, ciphertext)
			}
		})
	}
	return cmp.Or(err, ctx.Err())
}

// A CPUTimer adds up CPU time, which unlike elapsed time does not grow when the
// machine is busy with something else.
type CPUTimer struct{ nanoseconds atomic.Int64 }

// Measure counts the time of work, which must stay on its goroutine.
func (m *CPUTimer) Measure(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := CPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	m.nanoseconds.Add(int64(CPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - before))
}

// Total returns the time so far.
func (m *CPUTimer) Total() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// CPUTime reads one of the system's clocks of CPU time.
func CPUTime(clockID int32) time.Duration {
	var t unix.Timespec
	unix.ClockGettime(clockID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
