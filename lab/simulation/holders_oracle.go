package simulation

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
	"github.com/sealedsum/sealedsum/lab/actor"
)

// unmasking is what the holders have said of one round, to anybody. Sets go by nameOfSet.
type unmasking struct {
	pledged  [holderCount]string
	pledges  map[string]map[int][]byte
	unmasked string
	// lastPledger has the process of each holder that last gave out its pledge.
	lastPledger [holderCount]*process
	// judged has the sketches on which each holder has given a verdict, by seat and bank.
	judged [holderCount]map[round.Bank][]string
	// stolenSeat lets the lying node pledge as the weak holder.
	stolenSeat *sharing.Seat
}

func (o *oracle) unmasking(n round.Number) *unmasking {
	rounds := o.w.panel.rounds
	if rounds[n] == nil {
		rounds[n] = &unmasking{pledges: map[string]map[int][]byte{}}
	}
	return rounds[n]
}

func nameOfSet(banks []holders.Listed) string {
	var names []string
	for _, b := range banks {
		names = append(names, fmt.Sprintf("%s/%x", b.Bank, b.Nonce[:4]))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

// checkAnswer checks an answer as it leaves a holder, whether or not it ever arrives.
func (o *oracle) checkAnswer(m *holderMachine, call holders.Call, a holders.Answer) {
	o.checkWhatIsRevealed(m, call, a)
	// The other holders' copies would hide this at the receipt.
	// An answer that is only sent again has passed this, and the holder may have unmasked a later round since.
	isRepeat := m.hasAnswered[a.ID]
	m.hasAnswered[a.ID] = isRepeat || a.Refusal == nil
	if call.Check != nil && a.Refusal == nil && !isRepeat && !m.disk.synced().hasShare(call.Check.Share.Sealed) {
		o.w.violate("share is not durable: %s took one in round %d, and a loss of power could make it forget",
			m.name, call.Round)
	}
	if a.Pledge == nil && a.Sum == nil {
		return
	}
	n, set := call.Round, nameOfSet(call.Unmask.Banks)
	r := o.unmasking(n)
	if banks := len(strings.Fields(set)); banks < o.w.Settings.Quorum {
		o.w.violate("too few banks: %s pledged for %d in round %d", m.name, banks, n)
	}
	if _, has := m.disk.synced()[filepath.Join(holderDir, "pledges", fmt.Sprint(uint64(n)))]; !has {
		o.w.violate("pledge is not durable: %s pledged in round %d, and a loss of power could make it forget", m.name, n)
	}
	if earlier := r.pledged[m.seat]; earlier != "" && earlier != set && !m.disk.swapped {
		o.w.violate("pledged twice: %s in round %d, for %s and for %s", m.name, n, earlier, set)
	}
	r.pledged[m.seat], r.lastPledger[m.seat] = set, m.process
	if r.pledges[set] == nil {
		r.pledges[set] = map[int][]byte{}
	}
	r.pledges[set][m.seat] = a.Pledge
	if a.Sum == nil {
		return
	}
	if r.unmasked != "" && r.unmasked != set {
		o.w.violate("two sets unmasked: in round %d, %s and %s", n, r.unmasked, set)
	}
	r.unmasked = set
}

// checkWhatIsRevealed checks that nothing is sketched without a screen, and that with one a holder judges
// at most eight sketches for a bank in a round, whatever happens to it short of losing its disk.
func (o *oracle) checkWhatIsRevealed(m *holderMachine, call holders.Call, a holders.Answer) {
	isRejected := a.Refusal != nil && a.Refusal.Code == refusal.RejectedUpdate
	if o.w.Holders.NoScreen {
		if a.Part != nil || a.Challenge != (sketch.Challenge{}) || call.Judge != nil && isRejected {
			o.w.violate("sketched without a screen: %s in round %d", m.name, call.Round)
		}
		return
	}
	if call.Judge == nil || a.Refusal != nil && !isRejected || m.disk.swapped {
		return
	}
	r, bank := o.unmasking(call.Round), call.Judge.Bank
	if r.judged[m.seat] == nil {
		r.judged[m.seat] = map[round.Bank][]string{}
	}
	judged, asked := r.judged[m.seat], fmt.Sprint(call.Judge.ID, call.Judge.Sketch)
	if !slices.Contains(judged[bank], asked) {
		judged[bank] = append(judged[bank], asked)
	}
	if len(judged[bank]) > 8 {
		o.w.violate("too many verdicts: %s gave %d on %s in round %d", m.name, len(judged[bank]), bank, call.Round)
	}
}

// isSplit reports whether the lying node has had a holder pledge for other banks than a round closed with.
func (o *oracle) isSplit(n round.Number) bool {
	h := o.history(n)
	var banks []holders.Listed
	for _, u := range h.updates {
		banks = append(banks, holders.Listed{Bank: u.header.Bank, Nonce: u.header.Nonce})
	}
	isOther := func(set string) bool { return set != "" && set != nameOfSet(banks) }
	return o.w.Holders.Splits && h.closed && slices.ContainsFunc(o.unmasking(n).pledged[:], isOther)
}

// checkShares checks, at an update's receipt, that its key could be unmasked with any one holder away. So
// each share must be on two disks. The weak holder may have lost what it had.
func (o *oracle) checkShares(u *update) {
	var synced []holderFileSet
	for _, m := range o.w.panel.seats {
		synced = append(synced, m.disk.synced())
	}
	for seat, share := range u.envelope.Sealed {
		var keepers []int
		for _, m := range o.w.panel.seats {
			if m.disk.swapped || synced[m.seat].hasShare(share) {
				keepers = append(keepers, m.seat)
			}
		}
		if len(keepers) < 2 {
			o.w.violate("receipt without durable shares: in round %d, the share of %s for seat %d is with the seats %v",
				u.header.Round, u.header.Bank, seat, keepers)
		}
		if !slices.Contains(keepers, seat) {
			o.w.note("receipt with a holder away", "oracle", "")
		}
	}
	if u.hasBadShare {
		o.w.note("receipt with a bad share", "oracle", "")
	}
}

// checkAverage unmasks a round as a bank does, and compares that with the banks' own numbers.
func (o *oracle) checkAverage(m *record.Manifest) {
	key, h := o.w.panel.key, o.history(m.Round)
	decryptor, err := sharing.NewDecryptor(key, key.Round(uint64(m.Round)), m)
	var aggregate []byte
	for _, result := range h.results {
		aggregate = append(aggregate, result[api.Aggregate]...)
	}
	got, size := make([]float32, key.Plan().Parameters), key.Params().ShrunkBytes()
	for i, values := range slices.Collect(slices.Chunk(got, key.Plan().ValuesPerCiphertext)) {
		if err == nil {
			err = actor.NewFlat(key.Plan()).Decrypt(decryptor, values, i, aggregate[i*size:][:size])
		}
	}
	for i := 0; i < len(got) && err == nil; i++ {
		want := 0.0
		for _, u := range h.updates {
			want += float64(u.values[i]) * float64(u.header.Weight) / float64(m.TotalWeight)
		}
		if math.Abs(float64(got[i])-want) > key.Plan().Tolerance {
			err = fmt.Errorf("value %d is %g, not %g", i, got[i], want)
		}
	}
	if err != nil {
		o.w.violate("published what cannot be unmasked: round %d: %v", m.Round, err)
	}
	o.w.note("average checked", "oracle", "")
}
