package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A sealed is an encrypted update, in memory that is used again every round.
// That memory is outside Go's heap: gigabytes of it inside would let as much
// garbage pile up again before the collector ran.
type sealed struct {
	params       *residue.Params
	bytes        []byte
	fingerprints []residue.Fingerprint // of each ciphertext

	key     round.KeyID
	number  round.Number
	id      round.Nonce
	version int
}

func newSealed(params *residue.Params) (*sealed, error) {
	size := params.WholeUpdateBytes()
	bytes, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("no memory for another update of %d bytes (%w): share the banks among more generators", size, err)
	}
	return &sealed{params: params, bytes: bytes, fingerprints: make([]residue.Fingerprint, params.Ciphertexts())}, nil
}

func (s *sealed) free() {
	if s != nil {
		unix.Munmap(s.bytes)
	}
}

// Ciphertexts implements remote.Source.
func (s *sealed) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	if span.First+span.Count > len(s.fingerprints) {
		return nil, residue.Fingerprint{}, fmt.Errorf("the cluster expects more than the %d ciphertexts of the kits' key", len(s.fingerprints))
	}
	return s.run(span), s.fingerprint(span), nil
}

func (s *sealed) run(span round.Span) []byte {
	return s.bytes[span.First*s.params.UploadBytes():][:span.Count*s.params.UploadBytes()]
}

func (s *sealed) fingerprint(span round.Span) (sum residue.Fingerprint) {
	for _, f := range s.fingerprints[span.First:][:span.Count] {
		sum = s.params.AddScaled(sum, f, 1)
	}
	return sum
}

// A sealing is one update to encrypt.
type sealing struct {
	into    *sealed
	key     *ckks.Key
	number  round.Number
	bank    round.Bank
	weight  uint64
	values  workload.Update
	version int
}

// seal does the encryptions on all cores, and returns the CPU time that they
// took, not counting the drawing of values. The banks of a round share its
// public masks, but each is charged for making them, as a real bank would be.
func seal(ctx context.Context, jobs []sealing) (time.Duration, error) {
	var cpu cpuMeter
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	rounds := map[roundOfKey]preparedRound{}
	for _, job := range jobs {
		r := prepareRound(rounds, roundOfKey{job.key, job.number})
		cpu.nanoseconds.Add(int64(r.took))
		encryptor := r.NewEncryptor(string(job.bank), job.weight)
		s := job.into
		s.key, s.number, s.version = job.key.ID(), job.number, job.version
		s.id = encryptor.Nonce()
		// A few large updates are cut up, so that no core stands idle.
		parts := min(4*runtime.GOMAXPROCS(0)/len(jobs)+1, len(s.fingerprints))
		for part := range parts {
			group.Go(func() error { return job.encrypt(ctx, encryptor, round.SpanOf(part, parts, len(s.fingerprints)), &cpu) })
		}
	}
	err := group.Wait()
	return cpu.total(), err
}

type roundOfKey struct {
	key    *ckks.Key
	number round.Number
}

// A preparedRound has its masks worked out, which took so much CPU time.
type preparedRound struct {
	*ckks.Round
	took time.Duration
}

func prepareRound(rounds map[roundOfKey]preparedRound, which roundOfKey) preparedRound {
	r, prepared := rounds[which]
	if !prepared {
		var cpu cpuMeter
		cpu.measure(func() error {
			r.Round = which.key.Round("", uint64(which.number)).WithMasksKept()
			return nil
		})
		r.took = cpu.total()
		rounds[which] = r
	}
	return r
}

func (j sealing) encrypt(ctx context.Context, encryptor *ckks.Encryptor, span round.Span, cpu *cpuMeter) error {
	plan := j.key.Plan()
	buffer := make([]float32, plan.ValuesPerCiphertext)
	for index := span.First; index < span.First+span.Count && ctx.Err() == nil; index++ {
		first := index * plan.ValuesPerCiphertext
		values := buffer[:min(len(buffer), plan.Parameters-first)]
		j.values.Fill(values, first)
		err := cpu.measure(func() (err error) {
			ciphertext := j.into.run(round.Span{First: index, Count: 1})
			if err = encryptor.Encrypt(ciphertext, index, values); err == nil {
				j.into.fingerprints[index], err = j.into.params.Check(index, ciphertext)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// A cpuMeter adds up CPU time, which unlike elapsed time does not grow when the
// machine is busy with something else.
type cpuMeter struct{ nanoseconds atomic.Int64 }

func (m *cpuMeter) measure(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	err := work()
	m.nanoseconds.Add(int64(cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - before))
	return err
}

func (m *cpuMeter) total() time.Duration { return time.Duration(m.nanoseconds.Load()) }

func cpuTime(clockID int32) time.Duration {
	var t unix.Timespec
	unix.ClockGettime(clockID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
