package admission

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const pieceBytes = 2e6

var large = Round{Number: 1, Deadline: time.Minute, UpdateBytes: 200e6, UploadBytes: 100e6, DownloadBytes: 15e6}

// hashSigner stands in for the nodes' certificates, which package httpapi tests.
type hashSigner struct{}

func (hashSigner) Sign(message []byte) ([]byte, error) {
	sum := sha256.Sum256(message)
	return sum[:], nil
}

func (s hashSigner) Verify(message, signature []byte) error {
	if want, _ := s.Sign(message); !bytes.Equal(want, signature) {
		return errors.New("a bad signature")
	}
	return nil
}

func newNode() *Controller {
	return New(Config{
		Self: "here", Supplies: NewSupplies(240e6), Signer: hashSigner{}, Log: slog.New(slog.DiscardHandler),
	})
}

func bankName(i int) round.Bank { return round.Bank(fmt.Sprint("bank-", i)) }

// keepShut has a piece overdue at a node, until the returned function is called.
func keepShut(a *Controller) (open func()) {
	end := a.pieces.begin()
	time.Sleep(time.Second)
	return sync.OnceFunc(func() { end(false) })
}

// visit is a bank's call at a node that takes its pieces.
func visit(bank round.Bank, r Round, token string) Visit {
	r.IsOpen, r.IsReplica, r.MayUpload = true, true, true
	return Visit{
		Bank: bank, Token: token, Round: func() Round { return r },
		Pulse: func(api.Pulse) error { return nil }, Work: func() error { return nil },
	}
}

// awaitTicket asks until the bank is admitted or ctx ends, as a client does.
func awaitTicket(ctx context.Context, a *Controller, v Visit) Ticket {
	for {
		ticket, err := a.Admit(ctx, v)
		if err == nil || ctx.Err() != nil {
			return ticket
		}
		v.Token = refusal.From(err).Ticket
	}
}

func piece(bank round.Bank, token string, hash byte) Request {
	return Request{
		Caller: bankCaller(bank),
		Use:    BankPiece,
		Bytes:  pieceBytes,
		Round:  large,
		Token:  token,
		Pieces: []round.Hash{{hash}},
	}
}

func TestOnlyABanksOwnAdmittedTicketPassesAShutDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := newNode()
		own := awaitTicket(t.Context(), issuer, visit("alder", large, ""))
		anothers := awaitTicket(t.Context(), issuer, visit("birch", large, ""))
		otherRound, _ := issuer.issue("alder", 2, 1, true)
		waiting, _ := newNode().issue("alder", 1, 1, false)
		altered, _ := base64.StdEncoding.DecodeString(waiting.Token)
		altered[ticketBytes-1] = 1
		for token, passes := range map[string]bool{
			own.Token: true, "": false, "1": false, anothers.Token: false, otherRound.Token: false,
			waiting.Token: false, base64.StdEncoding.EncodeToString(altered): false,
		} {
			a := newNode()
			open := keepShut(a)
			go awaitTicket(t.Context(), a, visit("cedar", large, ""))
			time.Sleep(2 * time.Second)
			lease, err := a.Acquire(t.Context(), piece("alder", token, 0))
			if (err == nil) != passes || passes && lease.Place != own.Place {
				t.Errorf("with the token %q: %v", token, err)
			}
			open()
			time.Sleep(doorPoll)
			if _, err := a.Acquire(t.Context(), piece("alder", token, 1)); err != nil {
				t.Errorf("an idle node needs no ticket, but said: %v", err)
			}
		}
	})
}

func TestOnlyAFewBanksThatAreSlowTwiceSkipTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, banks := newNode(), 0
		skips := func(mbPerS ...float64) bool {
			banks++
			for _, speed := range mbPerS {
				ticket, again, _ := a.Probe(t.Context(), bankName(banks), large, func() (time.Duration, error) {
					return seconds(float64(large.ProbeBytes()) / 1e6 / speed), nil
				})
				if !again {
					return ticket.Admitted && ticket.Place < placeNow()
				}
			}
			return false
		}
		if skips(50) || skips(5, 50) || skips(5) || !skips(5, 5) {
			t.Error("a bank must skip the line if, and only if, two probes were slow")
		}
		stragglers := 1
		for banks < 100 {
			if skips(5, 5) {
				stragglers++
			}
		}
		if stragglers != 12 {
			t.Errorf("%d of 100 slow banks skipped the line", stragglers)
		}
	})
}

func TestEveryUseOfMemoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		for use := range uses {
			held := 0
			for ; held <= a.Supplies.bufferBytes; held += pieceBytes {
				lease, err := a.Acquire(t.Context(), Request{Caller: Caller{Kind: Node}, Use: use, Bytes: pieceBytes})
				if err != nil {
					break
				}
				lease.Done(nil)
			}
			if held != a.pools[use].size {
				t.Errorf("use %d holds %d of %d bytes", use, held, a.pools[use].size)
			}
		}
	})
}

func TestQuotaIsEachBanksOwn(t *testing.T) {
	a := newNode()
	take := func(bank round.Bank) (*Lease, error) {
		return a.Acquire(t.Context(), Request{Caller: bankCaller(bank), Use: Download})
	}
	var last *Lease
	for range quotas[Download] {
		last, _ = take("alder")
	}
	if _, err := take("alder"); !refusal.Is(err, refusal.Overloaded) {
		t.Errorf("beyond the quota: %v", err)
	}
	last.Done(nil)
	for _, bank := range []round.Bank{"alder", "birch"} {
		if _, err := take(bank); err != nil {
			t.Errorf("%s: %v", bank, err)
		}
	}
}

func TestRepeatsAreSlowedAndNamedButNewPiecesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		send := func(bank round.Bank, hash byte, outcome error) {
			if lease, err := a.Acquire(t.Context(), piece(bank, "", hash)); err == nil {
				lease.Done(outcome)
				lease.Release()
			}
		}
		sent := 0
		for start := time.Now(); time.Since(start) < time.Minute; sent++ {
			send("flooder", 0, nil)
		}
		start := time.Now()
		for i := range byte(large.UploadBytes / pieceBytes) {
			for range 100 {
				send("honest", i, refusal.New(refusal.Unavailable, "the other replicas are down"))
			}
			send("honest", i, nil)
			send("honest", i, nil)
			send("flooder", i+1, nil)
		}
		if sent > 90 || time.Since(start) > 0 || !slices.Equal(a.Throttled(), []round.Bank{"flooder"}) {
			t.Errorf("%d repeats in a minute; others waited %v; %v are named", sent, time.Since(start), a.Throttled())
		}
		time.Sleep(slowedMemory + 1)
		if a.Throttled() != nil {
			t.Errorf("%v are still named", a.Throttled())
		}
	})
}

func TestTricklingSendersYieldOnlyToThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		a.pools[BankPiece].size = 5 * pieceBytes
		var leases []*Lease
		for i, bank := range []round.Bank{"slow", "slow", "hoarder", "hoarder", "hoarder"} {
			lease, _ := a.Acquire(t.Context(), piece(bank, "", byte(i)))
			leases = append(leases, lease)
		}
		slow, hoarder := leases[0], leases[2]
		time.Sleep(slowPiece + 1)
		if hoarder.MustYield(slowPiece) {
			t.Error("a sender had to yield with nobody waiting")
		}
		var waiter sync.WaitGroup
		defer waiter.Wait()
		waiter.Go(func() { _, _ = a.Acquire(t.Context(), piece("waiting", "", 0)) })
		synctest.Wait()
		if slow.MustYield(0) || !hoarder.MustYield(0) || !slow.MustYield(slowPiece) {
			t.Error("only the silent and those with many slow pieces must yield")
		}
	})
}

func TestOneBankHoldsAtMostAnEighthOfTheMemoryForDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		request := Request{Caller: bankCaller("deaf"), Use: Download, Bytes: a.Supplies.pools[Download].size / 16, Round: large}
		for i := 1; i <= 3; i++ {
			if _, err := a.Acquire(t.Context(), request); (err == nil) != (i <= 2) {
				t.Errorf("its request for %d sixteenths got %v", i, err)
			}
		}
	})
}

func TestBankThatStopsReadingHoldsLittleOfTheMemoryForDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		download := func(bank round.Bank) error {
			_, err := a.Acquire(t.Context(), Request{Caller: bankCaller(bank), Use: Download, Bytes: pieceBytes, Round: large})
			return err
		}
		for bank := range 5 {
			for download(bankName(bank)) == nil {
			}
		}
		if err := download("honest"); err != nil {
			t.Errorf("five banks that never finish a download have shut out a sixth: %v", err)
		}
	})
}
