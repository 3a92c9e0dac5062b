package policy

import (
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	purposeOrder  = "order"
	maxOrderBytes = 4 << 10
)

// Instruction is what an operator asks for. Exactly one field is set, apart from those that only go with another.
type Instruction struct {
	// Open opens the next round now.
	Open round.Number `json:"open,omitempty"`
	// Abandon gives up a round for good, and its number with it.
	Abandon *Abandonment `json:"abandon,omitempty"`
	// Revert has banks train from the result of an earlier round, and gives up the round under way.
	Revert round.Number `json:"revert,omitempty"`
	// Pin keeps a round from expiring, and Unpin ends that.
	Pin   *Pin         `json:"pin,omitempty"`
	Unpin round.Number `json:"unpin,omitempty"`
	// Cap enrols a bank, changes its cap or suspends it.
	Cap *CapChange `json:"cap,omitempty"`
	// Amend changes settings, or rotates the key.
	Amend *Amendment `json:"amend,omitempty"`
	// Terms proposes new terms. They apply once two operators have proposed the same.
	Terms *round.Terms `json:"terms,omitempty"`
	// AddModel starts another model, and Reshape gives this one a new shape.
	AddModel *NewModel `json:"add_model,omitempty"`
	Reshape  *Shape    `json:"reshape,omitempty"`
	// RemoveModel ends an added model for good, and deletes its rounds.
	RemoveModel string `json:"remove_model,omitempty"`
	// Revoke bars a certificate or an owner at once.
	Revoke *round.Revocation `json:"revoke,omitempty"`
	// Certificate may come with the revocation of a serial number, to show that it is no bank's.
	Certificate []byte `json:"certificate,omitempty"`
	// Drain starts to take a node out of service, and Keep calls that off.
	Drain round.NodeName `json:"drain,omitempty"`
	Keep  round.NodeName `json:"keep,omitempty"`
	// Remove forgets a drained node, and revokes its name.
	Remove round.NodeName `json:"remove,omitempty"`
	// Mail announces that the ledger has the authority's letters of an edition.
	Mail uint64 `json:"mail,omitempty"`
	// BarKeys names keys that the authority has replaced, so that no later order can move the rounds to one.
	BarKeys []round.KeyID `json:"bar_keys,omitempty"`
	// AwaitKey lets no further round open until the model has a new key, or an operator opens one.
	AwaitKey round.KeyID `json:"await_key,omitzero"`
	// Resume lets a cluster that was restored from a backup open rounds again. It
	// tells the banks that the rounds since the backup are lost.
	Resume       bool          `json:"resume,omitempty"`
	Confirmation *Confirmation `json:"confirmation,omitempty"`
	// Propose is the operator's consent to an order with that [Instruction.Subject]. Withdraw takes all of its own back.
	Propose  string `json:"propose,omitempty"`
	Withdraw bool   `json:"withdraw,omitempty"`
	// Approval goes with an order that takes two operators, and is the other's proposal. In a restore, the authority's
	// Permit may take its place.
	Approval *SignedOrder `json:"approval,omitempty"`
	Permit   []byte       `json:"permit,omitempty"`
}

// Abandonment names a round to give up, and says why.
type Abandonment struct {
	Round  round.Number `json:"round"`
	Reason string       `json:"reason"`
	// IfEmpty has the order refused if the round has a receipt.
	IfEmpty bool `json:"if_empty,omitempty"`
}

// Order is one link in the chain of operators' orders.
type Order struct {
	After    round.Position `json:"after"`
	At       round.Moment   `json:"at"`
	Time     time.Time      `json:"time"`
	Operator string         `json:"operator"`
	Instruction

	hash round.Hash // of the signed text
}

// Sequence numbers the orders from 1.
func (o *Order) Sequence() uint64 { return o.After.Count + 1 }

// from is the first round that the order applies to.
func (o *Order) from() round.Number { return o.At.Newest + 1 }

// SignedOrder is an order as it is stored and sent.
type SignedOrder struct {
	// Text is the order in JSON, exactly as it was signed and hashed.
	Text      string             `json:"text"`
	Signature identity.Signature `json:"signature"`
}

// Hash is what the next order names.
func (s *SignedOrder) Hash() round.Hash { return round.HashOf([]byte(s.Text)) }

// Tip is what an operator needs to know of the ledger to give the next order.
type Tip struct {
	Position round.Position `json:"position"`
	Moment   round.Moment   `json:"moment"`
}

// Sign makes the order that follows the tip.
func (t Tip) Sign(operator round.Signer, now time.Time, what Instruction) (*SignedOrder, error) {
	o := Order{After: t.Position, At: t.Moment, Time: now.UTC(), Operator: operator.Self().Name, Instruction: what}
	text, err := o.text()
	if err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	signature, err := operator.Sign(purposeOrder, text)
	return &SignedOrder{Text: string(text), Signature: signature}, err
}

// Draft is the order that Sign would make, as Open would return it.
func (t Tip) Draft(operator identity.Identity, now time.Time, what Instruction) (*Order, error) {
	if what.count() != 1 {
		return nil, refusal.New(refusal.BadRequest, "an order must have exactly one instruction")
	}
	o := &Order{After: t.Position, At: t.Moment, Time: now.UTC(), Operator: operator.Name, Instruction: what}
	text, err := o.text()
	o.hash = round.HashOf(text)
	return o, err
}

// Open checks that an operator signed the order who was not among the revoked, and a second if it takes two.
func (s *SignedOrder) Open(v round.Verifier, revoked round.Revocations) (*Order, identity.Identity, error) {
	o, by, err := s.Read(v, revoked)
	if err == nil && o.takesTwo(revoked) && !o.hasApproval(v, revoked) {
		err = o.lacksApproval()
	}
	return o, by, err
}

// Read is Open for a caller who goes on to [Policy.CheckApproval].
func (s *SignedOrder) Read(v round.Verifier, revoked round.Revocations) (*Order, identity.Identity, error) {
	bad := func(format string, args ...any) (*Order, identity.Identity, error) {
		return nil, identity.Identity{}, refusal.New(refusal.BadRequest, format, args...)
	}
	if s == nil {
		return bad("the order is empty")
	}
	if len(s.Text) > maxShapeOrderBytes {
		return bad("an order may have at most %d bytes; share fewer tensors, or give them shorter names", maxShapeOrderBytes)
	}
	by, err := v.Verify(identity.Operator, purposeOrder, []byte(s.Text), s.Signature)
	if err != nil {
		return bad("%v", err)
	}
	o, err := s.decode()
	o.hash = s.Hash()
	switch {
	case err != nil:
		return bad("the order cannot be read (%v); check the client's version", err)
	case len(s.Text) > o.maxBytes():
		return bad("such an order may have at most %d bytes", o.maxBytes())
	case o.Instruction.count() != 1:
		return bad("an order must have exactly one instruction")
	case o.Operator != by.Name || o.Time.After(by.NotAfter):
		return bad("the order of %q was signed by %s, or after the certificate had expired", o.Operator, by.Identity)
	}
	return o, by.Identity, revoked.CheckAt(by.Identity, round.AtAnyMoment)
}

// maxBytes is larger for the instructions that list tensors or those who are struck off, or that carry other orders.
func (i Instruction) maxBytes() int {
	switch {
	case i.AddModel != nil || i.Reshape != nil || i.Resume:
		return maxShapeOrderBytes
	case i.Approval != nil:
		return 3 * maxOrderBytes
	}
	return maxOrderBytes
}

func (i Instruction) count() (set int) {
	if i.Revoke == nil && i.Certificate != nil {
		return 0
	}
	if (i.Approval != nil || i.Permit != nil) && i.Subject() == "" {
		return 0
	}
	i.Certificate, i.Approval, i.Permit = nil, nil, nil
	if i.Resume {
		i.Confirmation = nil
	} else if i.Confirmation != nil {
		return 0
	}
	for _, field := range reflect.ValueOf(i).Fields() {
		if !field.IsZero() {
			set++
		}
	}
	return set
}

// OneLine escapes whatever could end a line, move the cursor or turn the text round. An operator's words then cannot
// pass for a program's own.
func OneLine(text string) string {
	var line strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			line.WriteRune(r)
		} else {
			line.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return line.String()
}

// String says in one line what the order does.
func (o *Order) String() string { return OneLine(o.words()) }

func (o *Order) words() string {
	switch {
	case o.Propose != "":
		return "propose to " + o.Propose
	case o.Withdraw:
		return "withdraw its proposals"
	case o.Open != 0:
		return fmt.Sprintf("open round %d", o.Open)
	case o.Abandon != nil:
		return fmt.Sprintf("abandon round %d: %s", o.Abandon.Round, o.Abandon.Reason)
	case o.Revert != 0:
		return fmt.Sprintf("revert to the result of round %d from round %d", o.Revert, o.from())
	case o.Pin != nil:
		return fmt.Sprintf("pin round %d", o.Pin.Round)
	case o.Unpin != 0:
		return fmt.Sprintf("let round %d expire", o.Unpin)
	case o.Cap != nil && o.Cap.Cap == 0:
		return fmt.Sprintf("suspend %s from round %d", o.Cap.Bank, o.from())
	case o.Cap != nil && o.Cap.Least > 0:
		return fmt.Sprintf("let %s take part with weights of %d to %d from round %d",
			o.Cap.Bank, o.Cap.Least, o.Cap.Cap, o.from())
	case o.Cap != nil:
		return fmt.Sprintf("let %s take part with a cap of %d from round %d", o.Cap.Bank, o.Cap.Cap, o.from())
	case o.Amend != nil:
		return fmt.Sprintf("set %s from round %d", strings.Join(o.Amend.applyTo(&Settings{}), ", "), o.from())
	case o.Terms != nil:
		return fmt.Sprintf("propose %s from round %d", o.Terms, o.from())
	case o.Revoke != nil:
		return fmt.Sprintf("revoke %s", o.Revoke)
	case o.AddModel != nil:
		return fmt.Sprintf("add model %s, with %s and %s", o.AddModel.Name, o.AddModel.Terms, &o.AddModel.Shape)
	case o.RemoveModel != "":
		return fmt.Sprintf("remove model %s", o.RemoveModel)
	case o.Reshape != nil:
		return fmt.Sprintf("give the model %s from round %d", o.Reshape, o.from())
	case o.Mail != 0:
		return fmt.Sprintf("publish the authority's letters of edition %d", o.Mail)
	case o.BarKeys != nil:
		return fmt.Sprintf("let no round move to any of the keys %s", o.BarKeys)
	case o.AwaitKey != round.KeyID{}:
		return fmt.Sprintf("open no round after %d until key %s is published", o.At.Newest, o.AwaitKey)
	case o.Drain != "":
		return fmt.Sprintf("drain %s", o.Drain)
	case o.Keep != "":
		return fmt.Sprintf("stop draining %s", o.Keep)
	case o.Remove != "":
		return fmt.Sprintf("remove %s", o.Remove)
	}
	return fmt.Sprintf("resume with round %d, from a backup whose latest round is %d", o.from(), o.At.Latest)
}

// GivesUp reports whether the order abandons round n, or confirms that a restore has lost it.
func (o *Order) GivesUp(n round.Number) bool {
	return o.Abandon != nil && o.Abandon.Round == n ||
		n > o.At.Latest && (o.Resume && n <= o.At.Newest || o.Revert != 0 && n == o.At.Newest)
}

// revocation returns what the order revokes, if anything.
func (o *Order) revocation() (round.Revocation, bool) {
	switch {
	case o.Revoke != nil:
		return *o.Revoke, true
	case o.Remove != "":
		return round.RevocationOfNode(o.Remove), true
	}
	return round.Revocation{}, false
}

// Action is an order as the log shows it.
type Action struct {
	Sequence uint64     `json:"sequence"`
	Time     time.Time  `json:"time"`
	Operator string     `json:"operator"`
	What     string     `json:"what"`
	Hash     round.Hash `json:"hash"`
	// NewestRound is the last round that had opened by then.
	NewestRound round.Number `json:"newest_round"`
	// Approver is the other operator, if the order took two.
	Approver string `json:"approver,omitempty"`
}

// Log is a chain of orders that has been checked as far as it goes.
type Log struct {
	Actions []Action
	Revoked round.Revocations
	end     round.Position
}

// NewLog returns the log of a federation before its first order.
func NewLog(genesis round.Hash) *Log {
	return &Log{Actions: []Action{}, Revoked: round.Revocations{}, end: round.Position{Hash: genesis}}
}

// Add checks that an order comes next in the chain, and that it was signed by an operator
// who had not been revoked. It needs no roster, so a bank can do it.
func (l *Log) Add(v round.Verifier, signed *SignedOrder) error {
	o, _, err := signed.Open(v, l.Revoked)
	if err == nil && o.After != l.end {
		err = fmt.Errorf("it does not follow order %d", l.end.Count)
	}
	if err != nil {
		return refusal.New(refusal.VerificationFailed,
			"order %d of the log is forged (%v); tell the other banks and operators", l.end.Count+1, err)
	}
	l.append(o, signed)
	return nil
}

// Recall is Add for an order that the caller has verified before, and has kept on its own disk.
func (l *Log) Recall(signed *SignedOrder) (follows bool) {
	if signed == nil || signed.Peek().After != l.end {
		return false
	}
	l.append(signed.Peek(), signed)
	return true
}

func (l *Log) append(o *Order, signed *SignedOrder) {
	if r, ok := o.revocation(); ok && !l.Revoked.Covers(r, o.At) {
		l.Revoked[r] = o.At
	}
	l.end = round.Position{Count: o.Sequence(), Hash: signed.Hash()}
	action := Action{Sequence: l.end.Count, Time: o.Time, Operator: o.Operator, What: o.String(), Hash: l.end.Hash}
	action.NewestRound = o.At.Newest
	if o.Approval != nil && o.takesTwo(l.Revoked) { // Otherwise nobody has checked it.
		action.Approver = o.Approval.Peek().Operator
	}
	l.Actions = append(l.Actions, action)
}

// ReadLog adds all the orders to a new [Log].
func ReadLog(v round.Verifier, genesis round.Hash, orders []*SignedOrder) ([]Action, round.Revocations, error) {
	log := NewLog(genesis)
	for _, signed := range orders {
		if err := log.Add(v, signed); err != nil {
			return nil, nil, err
		}
	}
	return log.Actions, log.Revoked, nil
}

// AppliesFrom returns the first round that an order applies to, once CarryOut has taken it. An
// order that only repeats an earlier one is not in the chain, and gets that one's answer.
func (p *Policy) AppliesFrom(signed *SignedOrder) round.Number {
	o := signed.Peek()
	switch {
	case p.Has(o.Sequence(), signed):
	case o.Cap != nil:
		return max(p.Members[o.Cap.Bank].From, 1)
	case o.Reshape != nil && p.Shape != nil:
		return max(p.Shape.From, 1)
	case o.Amend != nil && o.Amend.Key != nil:
		// No key is used again once it has been rotated out.
		if i := slices.IndexFunc(p.eras, func(e era) bool { return e.key.ID == o.Amend.Key.ID }); i >= 0 {
			return max(p.eras[i].from, 1)
		}
	case o.Amend != nil || o.Terms != nil:
		return max(p.eras[len(p.eras)-1].from, 1)
	case o.Revert != 0 && p.Reverts.Between(o.At.Latest, o.from()).From != 0:
		return p.Reverts.Between(o.At.Latest, o.from()).From
	case o.Resume && p.ResumedAt != 0:
		return p.ResumedAt
	}
	return o.from()
}

// Peek reads an order without checking who signed it. It is for logs and hints, and for a chain that has been checked.
func (s *SignedOrder) Peek() *Order {
	o, _ := s.decode() // Open refuses an order that cannot be read
	return o
}

// decode is the only reading of an order's text, or an operator could sign what some readers see and others miss.
func (s *SignedOrder) decode() (*Order, error) {
	o := new(Order)
	if err := decodeStrictly(strings.NewReader(s.Text), o); err != nil {
		return o, err
	}
	return o, o.shape().unpack()
}

func decodeStrictly(r io.Reader, value any) error {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
