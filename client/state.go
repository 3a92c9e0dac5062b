package client

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// stateDir is what a bank remembers between runs, so that it can hold the cluster
// to what it said before:
//
//	outbox/ROUND-UPLOAD.bin, .json   ciphertext, until its round has retired
//	receipts/ROUND.json              its last 256 receipts, each with two nodes' signatures
//	results/ROUND.json               the hashes of the last 256 manifests that it has accepted
//	witnesses/ROUND.json             the last few of those manifests, with their vouchers and any key sums
//	notices/ROUND-HASH.json          every revocation and restore that it has learnt of
//	forks/ROUND-HASH.json            proof that nodes vouched for two histories
//	first-use/KEY.json               the earliest round in which each key is known to be in use
//	offers/ROUND-KEY-VALUES.json     a note that some values went to a round, and to which key holders, for 256 results
//	signed/ROUND-VALUES-COUNT.json   a note of each encryption that the bank has signed, for 256 results
//	terms/ROUND.json                 the terms that it first signed for each of the last 256 such rounds
//	left-out/ROUND.json              a note that such an offer was said to have come to nothing
//	delivered/ROUND.json             a note that the caller has been given the result of such an offer's round
//	abandoned/ROUND.json             a note that the round was said to be abandoned, until it fetches a later one
//	claims/ROUND-LATEST.json         a note that an update from a base was signed for one of the last 256 rounds
//	averages/MODEL/                  the last average, encrypted; see package receive
//	nodes.json                       the nodes that it has heard of; see [remote.Memory]
//	shapes.json                      the shapes that operators have given the model
//	models/NAME/                     the same for each added model, and origin.json: how it began
//
// Each JSON file but a proof has a checksum. All but nodes.json, shapes.json and first-use are written
// once and never replaced, so several processes can share the folder without a lock.
type stateDir string

const (
	outboxDir, receiptsDir, resultsDir, firstUseDir = "outbox", "receipts", "results", "first-use"
	witnessesDir, noticesDir, forksDir, termsDir    = "witnesses", "notices", "forks", "terms"
)

var errDamaged = errors.New("is damaged")

func (d stateDir) path(folder, name string) string { return filepath.Join(string(d), folder, name) }

func (d stateDir) recordPath(folder string, name any) string {
	return d.path(folder, fmt.Sprint(name, ".json"))
}

func makeFolderFor(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("%w; name a state folder that can be written", err)
	}
	return nil
}

// readRecord returns nil if there is no such file.
func readRecord[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value := new(T)
	if !durable.DecodeRecord(data, value) {
		return nil, fmt.Errorf("%s %w; move it out of the state folder, and try again", path, errDamaged)
	}
	return value, nil
}

// writeOnce stores value unless the file exists, and returns what the file holds.
func writeOnce[T any](path string, value *T) (*T, error) {
	if first, err := readRecord[T](path); first != nil || err != nil {
		return first, err
	}
	text, err := durable.EncodeRecord(value)
	if err == nil {
		err = makeFolderFor(path)
	}
	if err == nil {
		err = durable.Create(path, text, 0o600)
	}
	if errors.Is(err, fs.ErrExist) { // another process was quicker
		if first, err := readRecord[T](path); first != nil || err != nil {
			return first, err
		}
	}
	return value, err
}

// files returns the names of the files in a folder that end in suffix, each with
// the round that the name begins with.
func (d stateDir) files(folder, suffix string) (map[string]round.Number, error) {
	entries, err := os.ReadDir(d.path(folder, ""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	rounds := map[string]round.Number{}
	for _, entry := range entries {
		name := entry.Name()
		n, err := strconv.ParseUint(name[:max(strings.IndexAny(name, "-."), 0)], 10, 64)
		if err == nil && strings.HasSuffix(name, suffix) {
			rounds[name] = round.Number(n)
		}
	}
	return rounds, nil
}

// drop deletes such files of the rounds up to one. A failure costs only disk space, and the next call tries again.
func (d stateDir) drop(folder, suffix string, upTo round.Number) {
	files, _ := d.files(folder, suffix)
	for name, n := range files {
		if n <= upTo {
			os.Remove(d.path(folder, name))
		}
	}
}

// keepNewest deletes the records in a folder but those of its highest rounds.
func (d stateDir) keepNewest(folder string, count int) error {
	files, err := d.files(folder, ".json")
	rounds := slices.Sorted(maps.Values(files))
	for _, n := range rounds[:max(len(rounds)-count, 0)] {
		_ = os.Remove(d.recordPath(folder, n)) // if it stays, the next call tries again
	}
	return err
}

// highestRound returns the highest round that has a record in a folder, or 0.
func (d stateDir) highestRound(folder string) (highest round.Number, err error) {
	files, err := d.files(folder, ".json")
	for _, n := range files {
		highest = max(highest, n)
	}
	return highest, err
}

// isPast reports whether the bank has moved beyond submitting to round n: it has a receipt
// for that round, or a result for that round or a later one. A receipt for a later round
// does not count. One node signs it, so that node could shut the bank out of every round
// by announcing one far in the future. A result takes two nodes.
func (d stateDir) isPast(n round.Number) (bool, error) {
	receipts, receiptsErr := d.files(receiptsDir, ".json")
	_, receipted := receipts[fmt.Sprint(n, ".json")]
	published, resultsErr := d.highestRound(resultsDir)
	return n > 0 && (receipted || n <= published), errors.Join(receiptsErr, resultsErr)
}

// keptReceipt is a receipt, and when this bank began the upload if it knows.
type keptReceipt struct {
	api.Receipt
	SentAt time.Time `json:"sent_at,omitzero"`
	// Confirmations are the signatures of the two nodes on whose word the update counted as saved.
	Confirmations []identity.Signature `json:"confirmations,omitempty"`
}

func (d stateDir) receipt(n round.Number) (*keptReceipt, error) {
	return readRecord[keptReceipt](d.recordPath(receiptsDir, n))
}

// keepReceipt stores a receipt, and refuses a different one for the same round.
func (d stateDir) keepReceipt(r *api.Receipt, sentAt time.Time, confirmations ...identity.Signature) error {
	first, err := writeOnce(d.recordPath(receiptsDir, r.Round), &keptReceipt{*r, sentAt, confirmations})
	if err != nil {
		return fmt.Errorf("the update is saved, but its receipt could not be kept; submit again to recover it: %w", err)
	}
	if first.Entry != r.Entry {
		return refusal.New(refusal.VerificationFailed,
			"the cluster has given this bank two different receipts for round %d; tell the operator", r.Round)
	}
	return d.keepNewest(receiptsDir, keptRounds)
}

// noteTerms keeps the terms with which the bank is about to sign an update for round n.
func (d stateDir) noteTerms(n round.Number, terms round.Terms) error {
	if _, err := writeOnce(d.recordPath(termsDir, n), &terms); err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	return d.keepNewest(termsDir, keptRounds)
}

// checkResult refuses a manifest hash that is not the one accepted for round n.
func (d stateDir) checkResult(n round.Number, manifest round.Hash) error {
	first, err := readRecord[round.Hash](d.recordPath(resultsDir, n))
	if first != nil && *first != manifest {
		return refusal.New(refusal.VerificationFailed,
			"the cluster's result for round %d is not the one that this bank fetched before; tell the operator", n)
	}
	return err
}

// keepResult stores the hash of round n's manifest, and refuses a second one.
func (d stateDir) keepResult(n round.Number, manifest round.Hash) error {
	if _, err := writeOnce(d.recordPath(resultsDir, n), &manifest); err != nil {
		return err
	}
	return d.checkResult(n, manifest)
}

// firstUse returns a round from which a key is known to be in use, or 0.
func (d stateDir) firstUse(key round.KeyID) (round.Number, error) {
	n, err := readRecord[round.Number](d.recordPath(firstUseDir, key))
	if n == nil {
		return 0, err
	}
	return *n, nil
}

// keepFirstUse keeps the earliest round that it is given. One node can sign a receipt for a round that is far
// ahead, and the bank would otherwise be free to go back to an older key until then. If two processes race,
// the later round may win, until the next call.
func (d stateDir) keepFirstUse(key round.KeyID, n round.Number) error {
	path := d.recordPath(firstUseDir, key)
	if first, err := writeOnce(path, &n); err != nil || *first <= n {
		return err
	}
	text, err := durable.EncodeRecord(&n)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
