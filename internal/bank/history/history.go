// Package history is what a bank remembers between runs. With it the bank holds the cluster to what it said before,
// and never sends one update to two sums. It touches only the disk: package client asks the nodes.
package history

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Dir is a bank's state folder:
//
//	outbox/ROUND-UPLOAD.bin, .json   ciphertext, until its round has retired; see package spool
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
//	claims/ROUND-LATEST.json         a note that an update was signed for one of the last 256 rounds
//	bases/ROUND-BASE-LAG-VALUES.json a note of the base that was named for some values, for 256 results
//	local/ROUND.age                  the metadata and the local tensors of the last file that it sent, encrypted
//	local/ROUND-NONCE.sent           the same for a signed update, until the bank learns whether it counts
//	local/ROUND.json                 a note that no later round up to this one has an update of the bank's
//	ties/ROUND.json                  which tied tensors were still equal in its last update of whole weights
//	averages/MODEL/                  the last average, encrypted; see package receive
//	downloads/                       ciphertext of a download that has not finished; the same
//	base/ROUND-KEY.base              in a model of differences, the common weights, encrypted; see package base
//	nodes.json                       the nodes that it has heard of; see package remote
//	tls-sessions                     its last TLS session with each node, encrypted; see package client
//	shapes.json                      the shapes that operators have given the model
//	models/NAME/                     the same for each added model, and origin.json: how it began
//
// Each JSON file but a proof has a checksum. All but nodes.json, shapes.json and first-use are written
// once and never replaced.
type Dir string

const (
	receiptsDir, resultsDir, firstUseDir, termsDir = "receipts", "results", "first-use", "terms"
	manifestsDir, noticesDir, forksDir             = "witnesses", "notices", "forks"
	abandonedDir, claimsDir, basesDir, localDir    = "abandoned", "claims", "bases", "local"
	offersDir, leftOutDir, signedDir, deliveredDir = "offers", "left-out", "signed", "delivered"
	shapesFile, originFile, modelsDir              = "shapes.json", "origin.json", "models"
)

const (
	// keptManifests is how many manifests a bank keeps with their vouchers, to prove a
	// fork with. Of older ones it keeps only the hash.
	keptManifests = 16
	// keptRounds is how many of those hashes it keeps, and how many receipts. An older
	// round is still held to what the bank saw, because the chain leads back to it.
	keptRounds = 256
)

func (d Dir) path(folder, name string) string { return filepath.Join(string(d), folder, name) }

func (d Dir) recordPath(folder string, name any) string {
	return d.path(folder, fmt.Sprint(name, ".json"))
}

func (d Dir) files(folder, suffix string) (map[string]round.Number, error) {
	return notes.List(d.path(folder, ""), suffix)
}

// drop deletes such files of the rounds up to one. A failure costs only disk space, and the next call tries again.
func (d Dir) drop(folder, suffix string, upTo round.Number) {
	files, _ := d.files(folder, suffix)
	for name, n := range files {
		if n <= upTo {
			os.Remove(d.path(folder, name))
		}
	}
}

// keepNewest deletes the records in a folder but those of its highest rounds.
func (d Dir) keepNewest(folder string, count int) error {
	files, err := d.files(folder, ".json")
	rounds := slices.Sorted(maps.Values(files))
	for _, n := range rounds[:max(len(rounds)-count, 0)] {
		_ = os.Remove(d.recordPath(folder, n)) // if it stays, the next call tries again
	}
	return err
}

// highestRound returns the highest round that has a record in a folder, or 0.
func (d Dir) highestRound(folder string) (highest round.Number, err error) {
	files, err := d.files(folder, ".json")
	for _, n := range files {
		highest = max(highest, n)
	}
	return highest, err
}
