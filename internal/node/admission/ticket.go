package admission

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Signer signs with this node's identity, and checks what any node has signed.
type Signer interface {
	Sign(message []byte) (signature []byte, err error)
	Verify(message, signature []byte) error
}

// Place is a position in a queue, as a time in Unix milliseconds. The lowest is
// served first. Nodes' clocks may differ, which changes only the order of service.
type Place = int64

func placeNow() Place { return time.Now().UnixMilli() }

// Ticket is the cluster's own record of where an upload stands. The bank carries
// it from node to node as a signed token, so it can neither forge nor borrow one.
type Ticket struct {
	// Place is when the bank first asked or, once it is admitted, when that happened.
	Place    Place
	Admitted bool
	Token    string
}

// ticketBytes is the length of a ticket's fields at the start of its token.
const ticketBytes = 9

func ticketMessage(fields []byte, bank round.Bank, n round.Number) []byte {
	return append(binary.BigEndian.AppendUint64(fields[:ticketBytes:ticketBytes], uint64(n)), bank...)
}

// issue signs a ticket, and remembers it.
func (a *Controller) issue(bank round.Bank, n round.Number, place Place, admitted bool) (Ticket, error) {
	fields := append(binary.BigEndian.AppendUint64(nil, uint64(place)), 0)
	if admitted {
		fields[ticketBytes-1] = 1
	}
	signature, err := a.Signer.Sign(ticketMessage(fields, bank, n))
	if err != nil {
		return Ticket{}, err
	}
	return a.remember(bank, n, Ticket{
		place, admitted, base64.StdEncoding.EncodeToString(append(fields, signature...)),
	}), nil
}

// ticket returns the better of the ticket in a token and the one that this node
// remembers. A token that is empty, forged, or for another bank or round counts as none.
func (a *Controller) ticket(bank round.Bank, n round.Number, token string) Ticket {
	known := a.remember(bank, n, Ticket{})
	if token == known.Token {
		return known // only an upload's first piece here pays for checking the signature
	}
	raw, err := base64.StdEncoding.DecodeString(token)
	if err != nil || len(raw) < ticketBytes || a.Signer.Verify(ticketMessage(raw, bank, n), raw[ticketBytes:]) != nil {
		return known
	}
	return a.remember(bank, n, Ticket{Place(binary.BigEndian.Uint64(raw)), raw[ticketBytes-1] == 1, token})
}

// remember keeps t if it is better than the ticket known so far, and returns the best.
func (a *Controller) remember(bank round.Bank, n round.Number, t Ticket) Ticket {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := a.upload(bank, n)
	if t.isBetterThan(u.ticket) {
		u.ticket = t
	}
	return u.ticket
}

func (t Ticket) isBetterThan(other Ticket) bool {
	switch {
	case t.Token == "" || other.Token == "":
		return t.Token != ""
	case t.Admitted != other.Admitted:
		return t.Admitted
	}
	return t.Place < other.Place
}
