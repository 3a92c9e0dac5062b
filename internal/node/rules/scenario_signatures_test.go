package rules_test

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// signer returns the credentials that a word stands for. "a" is node a. "a:twin" is a
// second certificate of it, "a:expired" an old one, "a:by-b" is really node b's, and "a:bank" a bank's.
func (f *federation) signer(word string) *identity.Credentials {
	name, how, _ := strings.Cut(word, ":")
	switch how {
	case "twin":
		return f.kits.Issue(identity.Subject{Role: identity.Node, Name: name})
	case "expired":
		return f.kits.Issue(identity.Subject{Role: identity.Node, Name: name, NotAfter: time.Now().Add(-time.Minute)})
	case "by-b":
		return f.kits.Node("b")
	case "bank":
		return f.kits.Bank(round.Bank(name))
	}
	return f.kits.Node(round.NodeName(name))
}

// checkSignatures has the commands in which a node or a bank checks what somebody else wrote.
func (f *federation) checkSignatures(command string, args []string) string {
	n := round.Number(atoi(args[0]))
	words := strings.Fields(strings.Join(args[1:], " "))
	switch command {
	case "examine": // ROUND, and perhaps a forgery: a node checks the closed round before it vouches
		s := f.forged(n, args[1])
		_, err := s.CheckedStatement(s.Rounds[n])
		return answer(err)
	case "accept":
		// ROUND SIGNERS: a bank gets the manifest with their vouchers. "a:0" is for one shard, and "a:different"
		// for other results.
		return f.accept(n, words)
	case "fetch": // ROUND: a bank gets the manifest as it was published
		m, err := record.ParseManifest(f.ManifestOf(f.Rounds[n]).Bytes())
		if err != nil {
			return answer(err)
		}
		return answer(f.CheckVouchers(m))
	case "complain": // ROUND BANK FAULT, and who signs if not that bank
		c := must.Get(record.Complain(f.kits.Bank(round.Bank(cmp.Or(args[3], args[1]))), f.Genesis, n, record.Fault(args[2])))
		c.Bank = round.Bank(args[1])
		return f.apply(f.FileComplaint(&c))
	case "complaints": // ROUND
		var banks []round.Bank
		for _, c := range f.ComplaintsAbout(n) {
			banks = append(banks, c.Bank)
		}
		return fmt.Sprint(banks)
	}
	return noSuchCommand
}

// forged returns a copy of the state in which a node has rewritten round n, or its first receipt.
func (f *federation) forged(n round.Number, what string) *rules.State {
	s, r, receipts := *f.Copy(), *f.Rounds[n], slices.Clone(f.ReceiptsInView(n))
	first := *receipts[0]
	receipts[0] = &first
	signAgain := func(bank *identity.Credentials) {
		claim := record.Claim{Key: r.Key.ID, Nonce: first.Nonce, Weight: first.Weight, Note: first.Note}
		for _, hash := range first.Pieces {
			claim.Pieces = append(claim.Pieces, record.PieceClaim{Hash: hash})
		}
		must.Do(claim.Sign(bank, f.Genesis, n, f.Terms))
		first.Consent, first.Digest = claim.Consent, claim.Digest()
	}
	forgeries := map[string]func(){
		"":               func() {},
		"early":          func() { r.Overdue, s.Settings.ForJobs = nil, false },
		"quorum":         func() { r.Quorum-- },
		"key":            func() { r.Key.ID[0]++ },
		"fewer-orders":   func() { r.Orders-- },
		"more-orders":    func() { r.Orders++ },
		"previous":       func() { r.Previous = n - 1 },
		"one-bank":       func() { receipts = receipts[:1] },
		"no-note":        func() { first.Note, r.Overdue = "", nil; signAgain(f.kits.Bank(first.Bank)) },
		"no-proof":       func() { r.Overdue = nil },
		"bank-twice":     func() { receipts = append(receipts, &first) },
		"weight":         func() { first.Weight++ },
		"piece":          func() { first.Pieces = []round.Hash{{1}, {2}} },
		"round":          func() { first.Round++ },
		"signed-short":   func() { first.Pieces = first.Pieces[:1]; signAgain(f.kits.Bank(first.Bank)) },
		"signed-heavy":   func() { first.Weight = 11; signAgain(f.kits.Bank(first.Bank)) },
		"signed-light":   func() { first.Weight = 1; signAgain(f.kits.Bank(first.Bank)) },
		"signed-by-z":    func() { signAgain(f.kits.Bank("z")) },
		"signed-for-z":   func() { first.Bank = "z"; signAgain(f.kits.Bank("z")) },
		"signed-by-node": func() { signAgain(f.kits.Node(round.NodeName(first.Bank))) },
		"signed-expired": func() {
			signAgain(f.kits.Issue(identity.Subject{
				Role: identity.Bank, Name: string(first.Bank), NotAfter: time.Now().Add(-time.Minute),
			}))
		},
	}
	forgeries[what]()
	s.Rounds = map[round.Number]*round.Round{n: &r}
	s.ForgetGroups(n)
	// The first receipt lies among those of round n, whichever round it names.
	named := first.Round
	first.Round = n
	for _, receipt := range receipts {
		s.AddReceipt(receipt)
	}
	first.Round = named
	return &s
}

func (f *federation) accept(n round.Number, signers []string) string {
	m := f.ManifestOf(f.Rounds[n])
	m.Vouchers = nil
	for _, word := range signers {
		results, statement := maps.Collect(slices.All(m.Shards)), m.Statement()
		switch _, how, _ := strings.Cut(word, ":"); how {
		case "0":
			delete(results, 1)
		case "1":
			delete(results, 0)
		case "different":
			results[0] = round.Result{}
		case "other-banks":
			statement[0]++
		}
		m.Vouchers = append(m.Vouchers, must.Get(record.Vouch(f.signer(word), statement, results)))
	}
	m, err := record.ParseManifest(m.Bytes())
	if err != nil {
		return answer(err)
	}
	nodes, err := m.CheckVouchers(f.kits.Bank("x"), f.Revoked, m.OpenedAt)
	if err != nil {
		return answer(err)
	}
	return fmt.Sprint(nodes)
}

func holderKey(seat int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "holder %025d", seat))
}

func panel(seats, threshold int) *round.Holders {
	h := &round.Holders{Threshold: threshold}
	for seat := range seats {
		h.Seats = append(h.Seats, round.Seat{
			Name: fmt.Sprint("holder-", seat), SignKey: holderKey(seat).Public().(ed25519.PublicKey),
		})
	}
	return h
}

// holdKeys has the commands about key holders.
func (f *federation) holdKeys(command string, args []string) string {
	switch command {
	case "panel": // HOLDERS THRESHOLD, and perhaps: same-key, short-key, same-name
		h := panel(atoi(args[0]), atoi(args[1]))
		switch args[2] {
		case "same-key":
			h.Seats[1].SignKey = h.Seats[0].SignKey
		case "short-key":
			h.Seats[1].SignKey = h.Seats[1].SignKey[1:]
		case "same-name":
			h.Seats[1].Name = h.Seats[0].Name
		}
		if err := h.Check(); err != nil {
			return answer(err)
		}
		return fmt.Sprintf("%d may lie, %d shares make a key", h.Corrupt(), h.SharesNeeded())
	case "holders": // HOLDERS THRESHOLD rotates to a key that they hold
		key := testKey
		key.ID[0], key.Holders = 0xff, panel(atoi(args[0]), atoi(args[1]))
		return f.order(policy.Instruction{Amend: &policy.Amendment{Key: &key}})
	case "key-sums":
		// ROUND SEATS. "1:fewer-banks" signs for another set, "1:other-round", "1:by-0" and "1:huge" as they say.
		n := round.Number(atoi(args[0]))
		var sums []round.KeySum
		for _, word := range strings.Fields(strings.Join(args[1:], " ")) {
			sums = append(sums, f.keySum(f.Rounds[n], word))
		}
		return f.apply(f.RecordKeySums(n, sums))
	}
	return noSuchCommand
}

func (f *federation) keySum(r *round.Round, word string) round.KeySum {
	seat, how, _ := strings.Cut(word, ":")
	sum, n, entries := round.KeySum{Seat: atoi(seat), Sealed: []byte("sealed")}, r.Number, f.Entries(r)
	key := holderKey(sum.Seat)
	switch how {
	case "fewer-banks":
		entries = entries[1:]
	case "other-round":
		n++
	case "by-0":
		key = holderKey(0)
	case "huge":
		sum.Sealed = make([]byte, round.MaxSealedBytes+1)
	}
	sum.Signature = ed25519.Sign(key, sum.Message(round.Hash{}, n, record.BankList(entries)))
	return sum
}
