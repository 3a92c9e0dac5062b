// Command banks plays every bank of one round, for the comparison with FLARE.
//
//	banks KIT UPDATE.safetensors WEIGHT [KIT UPDATE.safetensors WEIGHT ...]
//
// It is the client's own code in two steps, so that each can be timed: all banks
// encrypt, then all upload, download, verify and decrypt. It prints a line of
// JSON with its figures, and then the aggregate as a safetensors file.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	firstRound = 1
	patience   = time.Hour
)

type bank struct {
	client  *client.Bank
	cluster *remote.Cluster
	key     *ckks.Key
	layout  model.Layout
	nonce   round.Nonce
	weight  uint64
	values  []float32

	ciphertext   []byte
	fingerprints []residue.Fingerprint
	aggregate    *client.Aggregate
}

func openBank(kitDir, update, weight string) (b *bank, err error) {
	b = &bank{}
	b.weight, err = strconv.ParseUint(weight, 10, 64)
	if err != nil {
		return nil, err
	}
	b.client, err = client.Open(kitDir, client.Options{Patience: patience})
	if err != nil {
		return nil, err
	}
	k, err := kit.Open(kitDir)
	if err != nil {
		return nil, err
	}
	b.cluster, b.layout = remote.New(k, nil), k.Federation.Model
	b.cluster.Patience = patience
	keys, err := k.SecretKeys()
	if err != nil {
		return nil, err
	}
	b.key, err = ckks.ParseKey(keys[0])
	if err != nil {
		return nil, err
	}
	file, err := os.Open(update)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b.values, err = model.Decode(bufio.NewReader(file), b.layout)
	return b, err
}

func (b *bank) encrypt(context.Context) error {
	params, encryptor := b.key.Params(), b.key.Round(firstRound).NewEncryptor(b.client.Name(), b.weight)
	b.nonce = encryptor.Nonce()
	b.ciphertext = make([]byte, params.WholeUpdateBytes())
	for share := range slices.Chunk(b.values, b.key.Plan().ValuesPerCiphertext) {
		index := len(b.fingerprints)
		one := b.ciphertext[index*params.UploadBytes():][:params.UploadBytes()]
		if err := encryptor.Encrypt(one, index, share); err != nil {
			return err
		}
		fingerprint, err := params.Check(index, one)
		if err != nil {
			return err
		}
		b.fingerprints = append(b.fingerprints, fingerprint)
	}
	return nil
}

// Ciphertexts implements remote.Source.
func (b *bank) Ciphertexts(_ context.Context, span round.Span) (data []byte, total residue.Fingerprint, err error) {
	params := b.key.Params()
	for _, f := range b.fingerprints[span.First:][:span.Count] {
		total = params.AddScaled(total, f, 1)
	}
	return b.ciphertext[span.First*params.UploadBytes():][:span.Count*params.UploadBytes()], total, nil
}

func (b *bank) takePart(ctx context.Context) (err error) {
	upload := remote.Upload{Round: firstRound, Key: b.key.ID(), Nonce: b.nonce, Weight: b.weight, Source: b}
	if _, err = b.cluster.Send(ctx, upload); err == nil {
		b.aggregate, err = b.client.Fetch(ctx, firstRound, patience)
	}
	return err
}

// cost is what one step took, for all banks together.
type cost struct {
	WallS float64 `json:"wall_s"`
	CPUS  float64 `json:"cpu_s"`
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func allAtOnce(banks []*bank, step func(*bank, context.Context) error) (cost, error) {
	start, cpu := time.Now(), cpuTime()
	group, ctx := errgroup.WithContext(context.Background())
	for _, b := range banks {
		group.Go(func() error { return step(b, ctx) })
	}
	err := group.Wait()
	return cost{time.Since(start).Seconds(), (cpuTime() - cpu).Seconds()}, err
}

func run(args []string) error {
	if len(args) == 0 || len(args)%3 != 0 {
		return errors.New("give a kit, an update and a weight for each bank")
	}
	var banks []*bank
	for one := range slices.Chunk(args, 3) {
		b, err := openBank(one[0], one[1], one[2])
		if err != nil {
			return err
		}
		banks = append(banks, b)
	}
	encryption, err := allAtOnce(banks, (*bank).encrypt)
	if err != nil {
		return err
	}
	exchange, err := allAtOnce(banks, (*bank).takePart)
	if err != nil {
		return err
	}
	first := banks[0]
	if slices.ContainsFunc(banks, func(b *bank) bool {
		return !slices.Equal(b.aggregate.Values, first.aggregate.Values)
	}) {
		return errors.New("the banks decrypted different aggregates")
	}
	figures := map[string]any{
		"encryption": encryption, "exchange": exchange,
		"upload_bytes": len(first.ciphertext), "download_bytes": first.aggregate.Bytes,
	}
	if err := json.NewEncoder(os.Stdout).Encode(figures); err != nil {
		return err
	}
	return model.Encode(os.Stdout, first.layout, first.aggregate.Values)
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}
